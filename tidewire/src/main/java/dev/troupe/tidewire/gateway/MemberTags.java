package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.tidewire.gateway.Inbound.Invalid;
import dev.troupe.tidewire.stays.Version;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The entity tags of one user in one room. To a backend they are opaque, except for {@code "0"}.
 *
 * @param mask is mixed into a tag's era. So the tag of another user or room reads as one of an era
 *     that never was, which is as old as {@code "0"}
 */
record MemberTags(long mask) {
  /** Those of 0.1.0, which all nodes must use for as long as one of that release may serve. */
  static final MemberTags UNNAMED = new MemberTags(0);

  private static final String BEFORE_ALL = "\"0\"";

  /** A proxy that compresses may have marked it as weak. */
  private static final Pattern SHAPE =
      Pattern.compile("(?:W/)?\"(?:0|([0-9a-f]{1,16})-([0-9a-f]{1,15}))\"");

  /** No name has a control character. */
  static MemberTags of(String user, String room) {
    UUID hash = UUID.nameUUIDFromBytes((user + "\n" + room).getBytes(UTF_8));
    return new MemberTags(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
  }

  String format(Version version) {
    return version.number() == 0
        ? BEFORE_ALL
        : "\"%x-%x\"".formatted(version.era() ^ mask, version.number());
  }

  Version parse(String tag) throws Invalid {
    Matcher parts = SHAPE.matcher(tag.strip());
    if (!parts.matches()) {
      throw new Invalid("If-Match must be one ETag of this membership with its quotes, or \"0\"");
    }
    return parts.group(1) == null
        ? Version.NONE
        : new Version(
            Long.parseUnsignedLong(parts.group(1), 16) ^ mask, Long.parseLong(parts.group(2), 16));
  }
}
