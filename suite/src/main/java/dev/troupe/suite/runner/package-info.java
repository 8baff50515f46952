/**
 * The program behind {@code bin/test}. It runs the test classes of all modules from one queue, each
 * in a JVM with its own cores and network.
 */
package dev.troupe.suite.runner;
