/**
 * Runs short tasks from one queue per core, and survives those that turn out not to be short.
 *
 * <p>Invariant: every submitted task is in a queue that an awake worker, or the watchdog, will look
 * at. A worker whose task blocks or spins is <em>detached</em>: it keeps that task and its virtual
 * thread, and a fresh worker takes its seat and its queue.
 */
package dev.troupe.process.schedule;
