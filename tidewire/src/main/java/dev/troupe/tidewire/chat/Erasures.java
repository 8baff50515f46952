package dev.troupe.tidewire.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.tidewire.chat.erasure.Eraser;
import dev.troupe.tidewire.chat.erasure.ErasureSteps;
import dev.troupe.tidewire.chat.session.ChatParts;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * Removes posts and members for good, through any node. Thread-safe.
 *
 * <p>No node can tell a request that was held on its way from a fresh one. So an erasure begins
 * only with a tag that an earlier answer has given, and a tag is good for one run.
 */
public final class Erasures {
  /** The tag of a first request. */
  public static final long NO_TAG = 0;

  private static final Duration GIVEN_UP_AFTER = Duration.ofMinutes(10);
  private static final Duration TO_ANSWER = Eraser.LONGEST_WAIT.plusSeconds(5);

  private final Backend backend;
  private final KeepAlive<Eraser.Message> erasers;

  Erasures(ChatParts parts, Backend backend, KeepAliveOptions shared) {
    this.backend = backend;
    var steps = new ErasureSteps(parts);
    erasers =
        parts
            .node()
            .keepAlive(
                "eraser",
                _ -> new Eraser(steps::run),
                shared.withIdleTimeout(GIVEN_UP_AFTER).withStartOnDemand().withoutRebalancing());
  }

  /**
   * Begins an erasure, or waits up to ten seconds for it.
   *
   * @param tag that of the last {@link ErasureProgress.NeedsTag}, or {@link #NO_TAG}
   * @return fails with {@link RefusedException} if posts are only in memory
   */
  public CompletableFuture<ErasureProgress> ask(Erasure what, long tag) {
    return backend.ifDurable(
        () -> erasers.get(idOf(what)).ask(reply -> new Eraser.Ask(what, tag, reply), TO_ANSWER));
  }

  /** An entity's id is stored, so it must not show a name. No name has a control character. */
  private static String idOf(Erasure what) {
    String names =
        switch (what) {
          case Erasure.OfPosts(var room) -> "posts\n" + room;
          case Erasure.OfAuthor(var room, var author) -> "author\n" + room + "\n" + author;
          case Erasure.OfRoom(var room) -> "room\n" + room;
          case Erasure.OfUser(var user) -> "user\n" + user;
        };
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(names.getBytes(UTF_8));
      return HexFormat.of().formatHex(digest);
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("Every JDK has SHA-256", impossible);
    }
  }
}
