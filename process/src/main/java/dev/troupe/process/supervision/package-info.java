/**
 * Supervisors: processes that start others, restart them when they die, and give up when that does
 * not help.
 *
 * <p>A {@link dev.troupe.process.supervision.Supervisor} keeps a short, ordered list of different
 * children. A {@link dev.troupe.process.supervision.DynamicSupervisor} keeps up to millions of like
 * ones, each under a key. Both are ordinary processes, which need nothing of the runtime but the
 * public API and a way to show themselves to operators.
 */
package dev.troupe.process.supervision;
