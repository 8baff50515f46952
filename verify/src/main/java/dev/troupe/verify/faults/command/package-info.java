/** {@code bin/verify faults}: a whole run on one machine, and its parts for a run on many. */
package dev.troupe.verify.faults.command;
