package dev.troupe.tidewire.gateway;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all connections of a gateway share.
 *
 * @param unreadOfAll the bytes that wait for all clients together, where a shared frame counts once
 * @param loopsLateUntil until when no frame is left to an event loop, by {@link System#nanoTime}
 */
record Service(
    Node node,
    Chat chat,
    Tokens tokens,
    Limits limits,
    Roster roster,
    RecentPosts recentPosts,
    AtomicLong unreadOfAll,
    AtomicLong loopsLateUntil) {
  boolean takesClients() {
    return chat.isWarm() && chat.takesSignIns() && !roster.isFull();
  }
}
