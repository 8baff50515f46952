/**
 * Runs short tasks from one queue per core, and survives those that turn out not to be short.
 *
 * <p>Invariant: every submitted task is in a queue that an awake worker, or the watchdog, will look
 * at. A worker whose task blocks or spins is <em>detached</em>: it keeps that task and its virtual
 * thread, and a fresh worker takes its slot and its queue.
 *
 * <p>Between tasks, and in their sleep, workers serve the event loops that are lent to them.
 */
package dev.troupe.process.schedule;
