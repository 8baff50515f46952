/**
 * Tests of processes that never sleep. A {@link dev.troupe.testkit.Testbed} runs the real runtime
 * on a clock that the test moves, and a {@link dev.troupe.testkit.Probe} stands in for the
 * processes around the one under test.
 */
package dev.troupe.testkit;
