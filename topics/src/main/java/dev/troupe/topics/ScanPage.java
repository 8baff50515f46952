package dev.troupe.topics;

import java.util.List;

/**
 * One page of a {@linkplain Subscribable#scan scan}.
 *
 * @param messages oldest first
 * @param more whether later ones follow. If so, this page has at least one
 * @param <E> the type of the topic's messages
 */
public record ScanPage<E>(List<Event.Published<E>> messages, boolean more) {
  /** Makes the list immutable. */
  public ScanPage {
    messages = List.copyOf(messages);
  }
}
