/**
 * Judges a history against the promises in {@code docs/promises.md}. A deadline runs only while the
 * JVM that owes something is running, so neither a pause nor a starved machine is a violation.
 */
package dev.troupe.verify.faults.check;
