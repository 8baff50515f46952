package dev.troupe.tidewire.sdk;

import org.jspecify.annotations.Nullable;

/**
 * A post or an edit that has no answer yet. Each try brings a position up to which the client has
 * read the room without meeting it, so the room need only remember the keys after that.
 */
final class OpenPost {
  /** No room has this position, so a try that brings it publishes nothing. */
  private static final String NOWHERE = "0000000000000000-0";

  private final String room;
  private final String key;

  /** Whether the application chose the key, and so may have sent it long ago. */
  private final boolean isOwnKey;

  private final Positions positions;
  private @Nullable Message accepted;

  /** Where the client stood before a hole in which an earlier try may lie. */
  private @Nullable String beforeHole;

  private boolean isCatchingUp;

  OpenPost(String room, String key, boolean isOwnKey, Positions positions) {
    this.room = room;
    this.key = key;
    this.isOwnKey = isOwnKey;
    this.positions = positions;
  }

  /** Its answer, once the client has read the post itself. */
  @Nullable Message accepted() {
    return accepted;
  }

  /**
   * The next try's position. Without one, a durable room looks among all the posts that it keeps.
   */
  @Nullable String after(boolean mayTakeEffect, boolean isDurable) {
    if (!mayTakeEffect) {
      beforeHole = null;
    }
    if (beforeHole != null) {
      return beforeHole;
    }
    if (isOwnKey && isDurable) {
      return mayTakeEffect && isCatchingUp ? NOWHERE : null;
    }
    return reached();
  }

  /** Whether a later position may yet get it past a {@code too_late}. */
  boolean mayCatchUp(boolean mayTakeEffect) {
    return !mayTakeEffect || beforeHole == null;
  }

  /** Comes before the positions advance. */
  void onNotice(Message notice) {
    isCatchingUp |= notice.is("signed_in");
    if (!notice.room().equals(room)) {
      return;
    }
    isCatchingUp &= !notice.is("live");
    boolean mayHaveBeenATry = notice.is("deleted") && notice.texts("posts").isEmpty();
    if (beforeHole == null && (notice.flag("lost") || notice.is("left") || mayHaveBeenATry)) {
      beforeHole = reached();
    }
    boolean isOwn =
        notice.is("post")
            ? positions.isUser(notice.text("author"))
            : notice.is("edited") && !isOwnKey;
    if (isOwn && key.equals(notice.optional("key"))) {
      accepted =
          Message.typed("accepted")
              .put("number", notice.number("number"))
              .put("position", notice.text("position"))
              .put("repeat", true);
    }
  }

  private String reached() {
    String position = positions.of(room);
    return position == null ? NOWHERE : position;
  }
}
