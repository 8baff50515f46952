/** The benchmark's commands of {@code bin/tidewire}. */
package dev.troupe.tidewire.bench.command;
