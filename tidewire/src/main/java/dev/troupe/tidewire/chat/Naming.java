package dev.troupe.tidewire.chat;

/** What users and rooms may be called. */
public final class Naming {
  private Naming() {}

  /** Whether {@code text} may name a user or a room. */
  public static boolean isName(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return false;
      }
    }
    return !text.isEmpty() && text.codePointCount(0, text.length()) <= Chat.MAX_NAME_LENGTH;
  }

  /**
   * Whether HTTP clients can put this name into a path. They rewrite {@code .} and {@code ..}, so
   * nobody may sign in under those, or join a room of that name.
   */
  public static boolean fitsAPath(String name) {
    return !name.equals(".") && !name.equals("..");
  }

  /** For a join. What an earlier release has let in can still be read and left. */
  public static void checkNewNames(String user, String room) {
    checkNames(user, room);
    if (!fitsAPath(user) || !fitsAPath(room)) {
      throw new IllegalArgumentException("No user or room may be called . or ..");
    }
  }

  public static void checkNames(String user, String room) {
    if (!isName(user) || !isName(room)) {
      throw new IllegalArgumentException(
          "A name has 1 to " + Chat.MAX_NAME_LENGTH + " characters and no control characters");
    }
  }
}
