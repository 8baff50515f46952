package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.Inbound.Invalid;
import dev.troupe.tidewire.stays.Version;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entity tags of the server API. To a backend they are opaque, except for {@code "0"}. */
final class Tags {
  private static final String BEFORE_ALL = "\"0\"";

  /** A proxy that compresses may have marked it as weak. */
  private static final Pattern SHAPE =
      Pattern.compile("(?:W/)?\"(?:0|([0-9a-f]{1,16})-([0-9a-f]{1,15}))\"");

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

  static String of(Version version) {
    return version.number() == 0
        ? BEFORE_ALL
        : "\"%x-%x\"".formatted(version.era(), version.number());
  }

  static Version parse(String tag) throws Invalid {
    Matcher parts = SHAPE.matcher(tag.strip());
    if (!parts.matches()) {
      throw new Invalid("If-Match must be one ETag of this membership with its quotes, or \"0\"");
    }
    return parts.group(1) == null
        ? Version.NONE
        : new Version(
            Long.parseUnsignedLong(parts.group(1), 16), Long.parseLong(parts.group(2), 16));
  }
}
