/**
 * What clients sent and got back during a fault run, and what was done to the cluster meanwhile.
 */
package dev.troupe.verify.faults.history;
