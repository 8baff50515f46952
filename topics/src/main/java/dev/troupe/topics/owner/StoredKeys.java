package dev.troupe.topics.owner;

import dev.troupe.log.runtime.Records;
import dev.troupe.topics.log.FiledKeys;
import dev.troupe.topics.log.KeyCursor;
import dev.troupe.topics.log.KeyFile;
import dev.troupe.topics.log.OlderKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of all messages that a durable topic has on disk. The log has each beside its message,
 * so this costs no write. It is read once a request needs it, and may be dropped at any time. What
 * the heap has no room for goes into the node's {@link KeyFile}, which is never used under a lock.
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

    /** It has yet to read them all, or to search those that it has filed. */
    record NotYet() implements Answer {}
  }

  /** A search of the filed keys. Its offset holds only while they are the same. */
  private record Search(long hash, List<FiledKeys> among, long offset) {}

  /** Other reads wait on the replica while it reads a page. */
  private static final int PAGE_BYTES = 128 << 10;

  /** The entity waits only so long after a reading has begun, since its other requests wait too. */
  private static final long PATIENCE = Duration.ofMillis(500).toNanos();

  /** About what a page brings. */
  private static final int KEYS_A_PAGE = PAGE_BYTES / 16;

  /** Searches wait while so many are filed in one piece, and read one page for each such piece. */
  private static final int MOST_FILED_AT_ONCE = 1 << 20;

  /** To learn what has expired takes a read, which a smaller index is not worth. */
  private static final long SHEDS_FROM_BYTES = 8 << 10;

  /** So much would not fill a page of the file. */
  private static final long FEW_BYTES = 4 << 10;

  private enum Stage {
    PAUSED,
    READING,
    WHOLE,
    DROPPED
  }

  private final Pages pages;
  private final StoredKeysPool shared;
  private final long head;
  private final OlderKeys keys = new OlderKeys();
  private Stage stage = Stage.PAUSED;

  /** Oldest first, and mostly largest first. Only the file's tasks replace or free them. */
  private List<FiledKeys> filed = List.of();

  private @Nullable Search lastSearch;

  /** The last reading or search, and whether it has succeeded. */
  private CompletableFuture<Boolean> reading = CompletableFuture.completedFuture(false);

  private long readingBeganAt;

  /** Whether the last answer was {@link Answer.NotYet}. */
  private boolean isAwaited;

  private long expiredThrough;
  private long readThrough;
  private long goneThrough;
  private long countedBytes;
  private volatile long usedAt;

  StoredKeys(Pages pages, StoredKeysPool shared, long head) {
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
    return stage == Stage.DROPPED;
  }

  /** Begins to read or to search, or goes on after a failed read. */
  synchronized Answer find(long hash) {
    usedAt = shared.now();
    if (stage == Stage.PAUSED) {
      stage = Stage.READING;
      beginReading();
      readOn();
    }
    long offset = keys.find(hash);
    Answer answer =
        offset != 0
            ? new Answer.Found(offset)
            : stage == Stage.WHOLE ? findFiled(hash) : new Answer.NotYet();
    isAwaited = answer instanceof Answer.NotYet;
    return answer;
  }

  /** It may block briefly. Returns whether what the last answer lacked has come meanwhile. */
  boolean awaitReading() {
    CompletableFuture<Boolean> awaited;
    long patience;
    synchronized (this) {
      awaited = reading;
      patience = isAwaited ? readingBeganAt + PATIENCE - shared.now() : 0;
      isAwaited = false;
    }
    return patience > 0 && shared.await(awaited, patience);
  }

  /** The topic has forgotten a key. Whenever the index grows, it sheds what has expired. */
  synchronized void add(long hash, long offset) {
    if (isKept() && offset > head) {
      long before = keys.bytes();
      keys.add(hash, offset);
      if (keys.bytes() > before) {
        count();
        if (stage == Stage.WHOLE && (countedBytes >= SHEDS_FROM_BYTES || !filed.isEmpty())) {
          shared.inTurn(1, () -> pages.between(0, offset, 1).thenAccept(this::onOldest));
        }
      }
    }
  }

  synchronized void drop() {
    if (isKept()) {
      enter(Stage.DROPPED);
      keys.dropThrough(Long.MAX_VALUE);
      count();
      shedFiled();
    }
  }

  /**
   * Moves keys from the heap into the file, in a task of that. Returns whether it has more to move.
   * A few keys are dropped instead, since one read brings them back.
   */
  boolean file(KeyFile file) throws IOException {
    OlderKeys.Sealed sealed;
    List<FiledKeys> earlier;
    long expired;
    synchronized (this) {
      if (filed.isEmpty() && stage != Stage.READING && keys.bytes() <= FEW_BYTES) {
        drop();
      }
      sealed = keys.sealOldest(MOST_FILED_AT_ONCE);
      earlier = filed;
      expired = expiredThrough;
    }
    if (sealed.size() == 0) {
      return false;
    }
    List<FiledKeys> merged = newestToMergeWith(earlier, sealed.size());
    List<KeyCursor> sources = new ArrayList<>(sealed.cursors());
    merged.forEach(it -> sources.add(it.cursor(file)));
    FiledKeys written;
    try {
      written = FiledKeys.merge(sources, expired, file);
    } catch (KeyFile.DamageException damage) {
      onDamage(damage);
      return false;
    }
    synchronized (this) {
      Stream<FiledKeys> kept = earlier.stream().limit(earlier.size() - merged.size());
      filed = Stream.concat(kept, Stream.of(written)).toList();
      goneThrough = Math.max(goneThrough, expired);
      keys.remove(sealed);
      count();
      shedFiled();
    }
    merged.forEach(it -> it.free(file));
    return sealed.size() >= MOST_FILED_AT_ONCE;
  }

  /** Each piece so stays over twice as large as the next, and a key is written only a few times. */
  private static List<FiledKeys> newestToMergeWith(List<FiledKeys> all, int fresh) {
    int from = all.size();
    for (long size = fresh; from > 0; size += all.get(--from).size()) {
      int next = all.get(from - 1).size();
      if (next > 2 * size || next + size > MOST_FILED_AT_ONCE) {
        break;
      }
    }
    return all.subList(from, all.size());
  }

  @SuppressWarnings("ReferenceEquality") // Each change makes a new list.
  private Answer findFiled(long hash) {
    if (!filed.isEmpty()) {
      if (!(lastSearch instanceof Search it && it.hash() == hash && it.among() == filed)) {
        if (reading.isDone()) {
          beginReading();
          shared.onFile(file -> search(hash, file));
        }
        return new Answer.NotYet();
      }
      if (it.offset() != 0) {
        return new Answer.Found(it.offset());
      }
    }
    return new Answer.Absent(Math.max(goneThrough, keys.droppedThrough()));
  }

  private void search(long hash, KeyFile file) {
    List<FiledKeys> among;
    synchronized (this) {
      among = filed;
    }
    try {
      long offset = 0;
      for (int i = among.size() - 1; i >= 0 && offset == 0; i--) {
        offset = among.get(i).find(hash, file);
      }
      synchronized (this) {
        lastSearch = new Search(hash, among, offset);
        reading.complete(true);
      }
    } catch (KeyFile.DamageException damage) {
      onDamage(damage);
    }
  }

  private void onDamage(KeyFile.DamageException damage) {
    shared.warn(damage);
    drop();
  }

  private void shedFiled() {
    if (filed.stream().anyMatch(this::isNeedless)) {
      shared.onFile(this::shed);
    }
  }

  private void shed(KeyFile file) {
    List<FiledKeys> needless;
    synchronized (this) {
      needless = filed.stream().filter(this::isNeedless).toList();
      filed = filed.stream().filter(it -> !isNeedless(it)).toList();
      needless.forEach(it -> goneThrough = Math.max(goneThrough, it.highest()));
      count();
    }
    needless.forEach(it -> it.free(file));
  }

  private boolean isNeedless(FiledKeys some) {
    return !isKept() || some.highest() <= expiredThrough;
  }

  private void beginReading() {
    reading = new CompletableFuture<>();
    readingBeganAt = shared.now();
  }

  private void readOn() {
    long after = readThrough;
    if (after >= head) {
      enter(Stage.WHOLE);
    } else {
      shared.inTurn(
          (int) Math.min(head - after, KEYS_A_PAGE),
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
      count();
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
    expiredThrough = Math.max(expiredThrough, first.after());
    keys.dropThrough(first.after());
    count();
    shedFiled();
  }

  private void count() {
    long bytes = keys.bytes();
    for (FiledKeys some : isKept() ? filed : List.<FiledKeys>of()) {
      bytes += some.bytes();
    }
    if (bytes != countedBytes) {
      long more = bytes - countedBytes;
      countedBytes = bytes;
      shared.onResized(this, more, bytes);
    }
  }

  /** Any stage but {@link Stage#READING}. */
  private void enter(Stage next) {
    stage = next;
    reading.complete(next == Stage.WHOLE);
  }

  private boolean isKept() {
    return stage != Stage.DROPPED;
  }
}
