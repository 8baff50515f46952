package dev.troupe.topics.owner;

import dev.troupe.log.runtime.Records;
import dev.troupe.topics.log.OlderKeys;
import dev.troupe.topics.wire.TopicName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The keys of all messages that a durable topic has on disk. The log has each beside its message,
 * so this costs no write. It is read once a request needs it, and may be dropped at any time.
 * Thread-safe.
 *
 * <p>Invariant: once it is whole, it has the key of each acknowledged message above {@link
 * Answer.Absent#above} that is not among the topic's recent ones. It reads those up to the head at
 * its making, and is given the later ones as the topic forgets them.
 */
final class StoredKeys {
  /** Gives the first records above one offset and up to another, without their payloads. */
  interface Pages {
    CompletableFuture<Records> between(long after, long through, int enoughBytes);
  }

  /** What it knows of a key. */
  sealed interface Answer {
    record Found(long offset) implements Answer {}

    /** No message above this offset has it. Those up to there are gone. */
    record Absent(long above) implements Answer {}

    /** It has yet to read them all. */
    record NotYet() implements Answer {}

    /** They do not fit into the node's budget. */
    record TooMany() implements Answer {}
  }

  /** Other reads wait on the replica while it reads a page. */
  private static final int PAGE_BYTES = 128 << 10;

  /** The entity waits only so long after a reading has begun, since its other requests wait too. */
  private static final long PATIENCE = Duration.ofMillis(500).toNanos();

  /** By then enough of an oversized topic may have expired. */
  private static final long TOO_MANY_FOR = Duration.ofMinutes(10).toNanos();

  /** To learn what has expired takes a read, which a smaller index is not worth. */
  private static final long SHEDS_FROM_BYTES = 8 << 10;

  private enum Stage {
    PAUSED,
    READING,
    WHOLE,
    DROPPED,
    OVERSIZED
  }

  private final TopicName topic;
  private final Pages pages;
  private final StoredKeysPool shared;
  private final long head;
  private final OlderKeys keys = new OlderKeys();
  private Stage stage = Stage.PAUSED;
  private long stageBeganAt;
  private CompletableFuture<Boolean> reading = new CompletableFuture<>();
  private long readThrough;
  private long goneThrough;
  private long countedBytes;
  private volatile long usedAt;

  StoredKeys(TopicName topic, Pages pages, StoredKeysPool shared, long head) {
    this.topic = topic;
    this.pages = pages;
    this.shared = shared;
    this.head = head;
  }

  /** For a topic that has had no message up to that head. */
  synchronized StoredKeys withNothingToRead() {
    readThrough = goneThrough = head;
    usedAt = shared.now();
    enter(Stage.WHOLE);
    return this;
  }

  long usedAt() {
    return usedAt;
  }

  /** Whether a new one must take its place. */
  synchronized boolean isSpent() {
    return stage == Stage.DROPPED
        || (stage == Stage.OVERSIZED && shared.now() - stageBeganAt > TOO_MANY_FOR);
  }

  /** Begins to read, or goes on after a failed read. */
  synchronized Answer find(long hash) {
    usedAt = shared.now();
    if (stage == Stage.PAUSED) {
      enter(Stage.READING);
      reading = new CompletableFuture<>();
      readOn();
    }
    long offset = keys.find(hash);
    if (offset != 0) {
      return new Answer.Found(offset);
    }
    return switch (stage) {
      case WHOLE -> new Answer.Absent(Math.max(goneThrough, keys.droppedThrough()));
      case OVERSIZED -> new Answer.TooMany();
      case PAUSED, READING, DROPPED -> new Answer.NotYet();
    };
  }

  /** It may block briefly. Returns whether a reading has just come to its end. */
  boolean awaitReading() {
    CompletableFuture<Boolean> awaited;
    long patience;
    synchronized (this) {
      awaited = reading;
      patience = stageBeganAt + PATIENCE - shared.now();
    }
    return patience > 0 && shared.await(awaited, patience);
  }

  /** The topic has forgotten a key. Whenever the index grows, it sheds what has expired. */
  synchronized void add(long hash, long offset) {
    if (isKept() && offset > head) {
      keys.add(hash, offset);
      if (count() && stage == Stage.WHOLE && countedBytes >= SHEDS_FROM_BYTES) {
        shared.inTurn(() -> pages.between(0, offset, 1).thenAccept(this::onOldest));
      }
    }
  }

  synchronized void drop() {
    if (isKept()) {
      end(Stage.DROPPED);
    }
  }

  private void readOn() {
    long after = readThrough;
    if (after >= head) {
      enter(Stage.WHOLE);
    } else {
      shared.inTurn(
          () ->
              pages
                  .between(after, head, PAGE_BYTES)
                  .thenAccept(this::onPage)
                  .exceptionally(
                      _ -> {
                        pause();
                        return null;
                      }));
    }
  }

  private synchronized void onPage(Records page) {
    if (stage == Stage.READING && page.last() > readThrough) {
      usedAt = shared.now();
      goneThrough = page.after() > readThrough ? page.after() : goneThrough;
      readThrough = page.last();
      page.all().forEach(record -> keys.add(record.key(), record.offset()));
      var _ = count();
      if (isKept()) {
        readOn();
      }
    } else {
      pause();
    }
  }

  private synchronized void pause() {
    if (stage == Stage.READING) {
      enter(Stage.PAUSED);
    }
  }

  private synchronized void onOldest(Records first) {
    keys.dropThrough(first.after());
    var _ = count();
  }

  /** Returns whether it has grown. */
  private boolean count() {
    long more = keys.bytes() - countedBytes;
    if (more != 0) {
      countedBytes += more;
      shared.onResized(this, more, countedBytes);
      if (more > 0 && !shared.admits(topic, countedBytes)) {
        end(Stage.OVERSIZED);
      }
    }
    return more > 0;
  }

  private void end(Stage last) {
    enter(last);
    keys.dropThrough(Long.MAX_VALUE);
    var _ = count();
  }

  private void enter(Stage next) {
    stage = next;
    stageBeganAt = shared.now();
    if (next != Stage.READING) {
      reading.complete(next == Stage.WHOLE || next == Stage.OVERSIZED);
    }
  }

  private boolean isKept() {
    return stage != Stage.DROPPED && stage != Stage.OVERSIZED;
  }
}
