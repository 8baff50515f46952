/** The command line of {@code bin/tidewire}. */
package dev.troupe.tidewire.command;
