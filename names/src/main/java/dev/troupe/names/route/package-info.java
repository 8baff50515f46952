/**
 * Sending by name, from any thread.
 *
 * <p>Invariant: on one node a name has either a {@code Binding}, through which messages go straight
 * to its holder, or a {@code Lobby}, in which they wait in order. A lobby gives way to a binding
 * only when it is empty.
 */
package dev.troupe.names.route;
