package dev.troupe.tidewire.sdk;

import java.util.List;

/**
 * A page of a room's members.
 *
 * @param complete false during and just after a fault, when some may be missing
 * @param more whether others follow the last of these
 */
public record Members(List<String> users, long total, boolean complete, boolean more) {
  static Members of(Message it) {
    return new Members(it.texts("users"), it.number("total"), it.flag("complete"), it.flag("more"));
  }
}
