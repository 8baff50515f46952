/**
 * {@code bin/tidewire demo}: five real nodes on loopback, simulated users who are ordinary clients,
 * and a page on which to chat and to kill nodes. Start at {@link dev.troupe.tidewire.demo.Demo}.
 */
package dev.troupe.tidewire.demo;
