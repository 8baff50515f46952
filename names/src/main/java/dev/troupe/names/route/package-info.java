/**
 * Sending by name, from any thread.
 *
 * <p>On one node a name has either a {@code Binding}, through which messages go straight to its
 * holder, or a {@code Lobby}, in which they wait in order while the holder is looked for. A lobby
 * gives way to a binding only when it is empty. That keeps the order of what goes by one name.
 *
 * <p>A process or thread that has a message in a lobby also has a {@code Sender}, through which all
 * its further sends pass. That keeps the order between a name, another name and a pid.
 *
 * <p>A message that waits is either handed to a holder or dropped. A drop is told to its sender,
 * and fires the monitors of the name that cover it ({@code NameMonitors}). A holder that watches
 * the sender is told too, even if it was never found ({@code LossSignals}).
 */
package dev.troupe.names.route;
