package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.Inbound.Invalid;
import dev.troupe.tidewire.stays.Version;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entity tags of memberships. To a backend they are opaque, except for {@code "0"}. */
final class Tags {
  private static final String BEFORE_ALL = "\"0\"";

  /** A proxy that compresses may have marked it as weak. */
  private static final Pattern SHAPE =
      Pattern.compile("(?:W/)?\"(?:0|([0-9a-f]{1,16})-([0-9a-f]{1,15}))\"");

  private Tags() {}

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
