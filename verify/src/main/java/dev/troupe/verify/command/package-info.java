/** The command line of {@code bin/verify}. */
package dev.troupe.verify.command;
