/**
 * The processes of one node. Other Troupe modules plug in through {@code dev.troupe.process.spi};
 * applications see only the interfaces above.
 *
 * <p>Invariant: a process's effects on others all precede the signals of its death. A death has two
 * steps. {@code terminate} fixes the reason, from any thread and without waiting; from then on the
 * process's requests are refused. The <em>exit cleanup</em> follows once no request is under way:
 * it frees the names, and then signals the links and monitors.
 */
package dev.troupe.process.runtime;
