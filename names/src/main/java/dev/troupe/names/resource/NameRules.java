package dev.troupe.names.resource;

import dev.troupe.names.Names;

/** Which texts may be a name, a kind or an id. */
public final class NameRules {
  private NameRules() {}

  /** Returns {@code text} if it is fit to be {@code what}, such as "A name". */
  public static String checked(String what, String text) {
    if (text.isEmpty() || text.length() > Names.MAX_LENGTH) {
      throw new IllegalArgumentException(
          "%s must have 1 to %d characters, not %d"
              .formatted(what, Names.MAX_LENGTH, text.length()));
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw new IllegalArgumentException(
            what + " must be Unicode, but has half a surrogate pair");
      }
    }
    return text;
  }

  /** Throws unless {@code kind} is fit to be one. */
  public static void checkKind(String kind) {
    if (checked("A kind", kind).contains("/")) {
      throw new IllegalArgumentException("The kind '" + kind + "' must not have a slash");
    }
  }
}
