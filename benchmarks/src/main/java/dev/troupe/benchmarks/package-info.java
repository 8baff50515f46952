/** Small measurements of one thing each, shaped like the peers' so that the figures compare. */
package dev.troupe.benchmarks;
