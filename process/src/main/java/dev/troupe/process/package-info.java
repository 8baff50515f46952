/**
 * Processes: small isolated objects that exchange immutable messages and watch each other die.
 *
 * <p>Implement {@link dev.troupe.process.Behavior}, spawn it, and send to its {@link
 * dev.troupe.process.Pid}. Between any two processes, messages and signals arrive in the order sent
 * and never twice. A message is lost only if its receiver dies or cannot be reached, and whoever
 * watches the receiver is then told.
 */
package dev.troupe.process;
