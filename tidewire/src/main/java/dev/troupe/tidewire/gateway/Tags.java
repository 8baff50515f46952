package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.Inbound.Invalid;
import dev.troupe.topics.Position;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entity tags that let a request be carried out once. To a backend they are opaque. */
final class Tags {
  /** A proxy that compresses may have marked it as weak. */
  private static final Pattern FOR_ONE_USE = Pattern.compile("(?:W/)?\"([0-9a-f]{1,16})\"");

  private static final Pattern OF_A_POSITION =
      Pattern.compile("(?:W/)?\"([0-9a-f]{16}-[0-9]{1,18})\"");

  private Tags() {}

  /** That of a post with a key. */
  static String of(Position position) {
    return "\"" + position + "\"";
  }

  static Position parsePosition(String tag) throws Invalid {
    return Position.parse(within(OF_A_POSITION, tag));
  }

  /** That of an erasure, an edit, or a change of retention. */
  static String forOneUse(long tag) {
    return "\"%x\"".formatted(tag);
  }

  static long parseForOneUse(String tag) throws Invalid {
    return Long.parseUnsignedLong(within(FOR_ONE_USE, tag), 16);
  }

  private static String within(Pattern shape, String tag) throws Invalid {
    Matcher parts = shape.matcher(tag.strip());
    if (!parts.matches()) {
      throw new Invalid("If-Match must be the ETag of this request's 428 or 412, with its quotes");
    }
    return parts.group(1);
  }
}
