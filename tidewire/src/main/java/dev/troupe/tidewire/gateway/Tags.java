package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.Inbound.Invalid;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entity tags that let a request be carried out once. To a backend they are opaque. */
final class Tags {
  /** A proxy that compresses may have marked it as weak. */
  private static final Pattern FOR_ONE_USE = Pattern.compile("(?:W/)?\"([0-9a-f]{1,16})\"");

  private Tags() {}

  /** That of an erasure, or of a change of retention. */
  static String forOneUse(long tag) {
    return "\"%x\"".formatted(tag);
  }

  static long parseForOneUse(String tag) throws Invalid {
    Matcher parts = FOR_ONE_USE.matcher(tag.strip());
    if (!parts.matches()) {
      throw new Invalid("If-Match must be the ETag of this request's 428 or 412, with its quotes");
    }
    return Long.parseUnsignedLong(parts.group(1), 16);
  }
}
