/**
 * Sending by name, from any thread.
 *
 * <p>On one node a name has either a {@code Binding}, through which messages go straight to its
 * holder, or a {@code SendBuffer}, which looks for the holder. What is sent meanwhile is a {@code
 * Buffered send}: an entry of its sender's {@link dev.troupe.process.spi.SenderOutbox}, which the
 * send buffer gives a holder or drops. The outbox keeps the order between a name, another name and
 * a pid.
 *
 * <p>A drop is told to its sender, and fires the monitors of the name that cover it ({@code
 * NameMonitors}). A holder that watches the sender is told too, even if it was never found.
 */
package dev.troupe.names.route;
