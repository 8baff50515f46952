/** The rate limiter of {@code docs/tutorial.md}, from one process to three nodes. */
package dev.troupe.examples.tutorial;
