package dev.troupe.topics.owner;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.process.Bytes;
import dev.troupe.topics.Key;
import dev.troupe.topics.Revision;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.wire.TopicEntry;
import java.util.OptionalLong;

/**
 * What a reviser reads at one offset. The message stays encoded, since this version may not be able
 * to decode it, or all of it.
 *
 * @param blockBytes see {@link dev.troupe.log.runtime.Records}
 */
record StoredEntry(long offset, TopicEntry.Front front, Bytes message, int blockBytes) {
  static StoredEntry of(LogRecord record, int blockBytes, Codec codec) {
    Bytes entry = TopicEntry.of(record);
    if (entry.length() == 0) { // Its cut may yet come to nothing, so it is not surely gone.
      throw new TopicUnavailableException("The message is being erased; try again");
    }
    var front = TopicEntry.Front.of(entry, codec);
    Bytes message = Bytes.copyOf(entry.toArray(), front.length(), entry.length() - front.length());
    return new StoredEntry(record.offset(), front, message, blockBytes);
  }

  /** The key of the empty place that a replacement of this message leaves. */
  static Key naming(long offset) {
    return new Key("", Long.toString(offset));
  }

  StoredEntry withoutMessage() {
    return new StoredEntry(offset, front, Bytes.EMPTY, blockBytes);
  }

  boolean isMessage() {
    return !(front.revision() instanceof Revision revision && revision.isNotice());
  }

  /** The offset at which a message got its present form. */
  long form() {
    return front.revision() instanceof Revision.Replaced replaced ? replaced.by() : offset;
  }

  boolean hasText() {
    return isMessage() || front.revision() instanceof Revision.Replacement;
  }

  /** The offset of the message that it is, or of which it is or was a replacement. */
  OptionalLong subject() {
    if (front.revision() instanceof Revision.Replacement(long of)) {
      return OptionalLong.of(of);
    }
    if (Revision.Withdrawal.NONE.equals(front.revision()) && front.key() instanceof Key key) {
      return OptionalLong.of(Long.parseLong(key.id()));
    }
    return isMessage() ? OptionalLong.of(offset) : OptionalLong.empty();
  }
}
