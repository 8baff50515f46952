/** The command line of {@code bin/troupe}. */
package dev.troupe.node.command;
