/**
 * Tests of processes that never sleep. A {@link dev.troupe.process.testing.Testbed} runs the real
 * runtime on a clock that the test moves, and a {@link dev.troupe.process.testing.Probe} stands in
 * for the processes around the one under test.
 */
package dev.troupe.process.testing;
