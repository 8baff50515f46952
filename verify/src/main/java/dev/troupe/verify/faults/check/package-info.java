/**
 * Judges a history against the promises in {@code docs/promises.md}. A deadline runs only while the
 * JVM that owes something is running, so neither a pause nor a stall of the machine is a violation.
 */
package dev.troupe.verify.faults.check;
