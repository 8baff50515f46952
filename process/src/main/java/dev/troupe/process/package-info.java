/**
 * Processes: small isolated objects that exchange immutable messages and watch each other die.
 *
 * <p>Implement {@link dev.troupe.process.Behavior}, spawn it, and send to its {@link
 * dev.troupe.process.Pid}. Between any two processes, messages and signals arrive in the order sent
 * and never twice. A message is lost only if its receiver dies or cannot be reached, and whoever
 * watches the receiver is then told.
 *
 * <p>A message is unreadable in another version of the application if the type that a pid in it
 * takes has other numbers or elements there, as {@code Pid<Set<Long>>} has beside {@code
 * Pid<Set<Integer>>}. The exception is a call that comes straight from its caller, which converts a
 * reply of numbers and collections. A pid that is sent by itself is not checked, so a process that
 * takes collections should put its own into a record. A stored value is declared by its class
 * alone, so put a collection into a record instead of casting it.
 *
 * <p>Kotlin's classes must be compiled for JVM 17 or later. A sorted collection or an {@code
 * IdentityHashMap} in one is refused, since its copy would find other keys. A collection outside
 * any class is copied only if Kotlin code makes the call, but a list from {@code listOf} is copied
 * for any caller. A value class is a type of its own, so a change to or from one makes a value
 * unreadable. See also {@link dev.troupe.process.StoredByFormat7}.
 */
package dev.troupe.process;
