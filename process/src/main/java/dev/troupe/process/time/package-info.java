/** Runs actions at their deadlines, by the machine's monotonic clock or by a virtual one. */
package dev.troupe.process.time;
