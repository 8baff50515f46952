package dev.troupe.state;

import java.util.List;

/**
 * Part of a long sequence. Pages are not one snapshot, but what is there throughout is on exactly
 * one of them.
 *
 * @param items may be fewer than were asked for, but at least one if there are {@code more}
 * @param more whether to ask for the page after the last item
 */
public record Page<T>(List<T> items, boolean more) {
  /** Makes the items immutable. */
  public Page {
    items = List.copyOf(items);
  }
}
