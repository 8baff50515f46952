package dev.troupe.names.wire;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;

/**
 * The operations of a {@link NamesQuestion.Petition}, packed end to end: after a heal a node makes
 * hundreds of thousands. Each is a verb and a name, and the shard and its group come before it if
 * they have changed.
 */
public final class LockOperations {
  /** What a replica is asked to do about a name. The order is part of the protocol. */
  public enum Verb {
    /** Grant it for as long as the lease lasts. */
    CLAIM,
    /** You have granted it to me, I hold it now, and its process has not been stopped. */
    AFFIRM,
    /**
     * Like the next two: take back my grant as {@link NamesQuestion.Parting} says, if I had one.
     */
    WITHDRAW,
    ABANDON,
    FORGET,
    /** Its process has ended for good, but I keep the grant. */
    DISAFFIRM,
    /** You have granted it to me, and I hold it now. Tell that to whoever claims it next. */
    SIGN,
    /** You have granted it to me, I hold it now, and its process runs on the ledger's word. */
    NOTE_REVIVAL,
    /** As {@link #SIGN}, with the signature of the last one. */
    SIGN_ALIKE;

    public static Verb releasing(NamesQuestion.Parting parting) {
      return switch (parting) {
        case WITHDRAW -> WITHDRAW;
        case ABANDON -> ABANDON;
        case FORGET -> FORGET;
      };
    }
  }

  /** Takes the operations in order. */
  public interface Reader {
    /** {@code since} tells which group the holder takes the shard to have. */
    void onOperation(Verb verb, int shard, long since, Utf8Name name);
  }

  /** A verb, a length and a name. */
  public static final int LEAST_BYTES = 4;

  private static final Verb[] VERBS = Verb.values();
  private static final byte NEW_SHARD = -1;
  private static final byte NEW_GROUP = -2;
  private static final int MOST_BESIDE_A_NAME = 3 + Character.BYTES + Long.BYTES + Short.BYTES;

  private ByteBuffer packed = ByteBuffer.allocate(128);
  private int shard = -1;
  private long since;

  public void add(Verb verb, int shard, long since, Utf8Name name) {
    makeRoom(MOST_BESIDE_A_NAME + name.length());
    if (shard != this.shard) {
      this.shard = shard;
      packed.put(NEW_SHARD).putChar((char) shard);
    }
    if (since != this.since) {
      this.since = since;
      packed.put(NEW_GROUP).putLong(since);
    }
    packed.put((byte) verb.ordinal()).putShort((short) name.length());
    packed.put(name.bytes, name.from, name.length());
  }

  public int length() {
    return packed.position();
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
  public Bytes toBytes() {
    return Bytes.copyOf(packed.array(), 0, length());
  }

  public static void read(Bytes operations, Reader reader) {
    byte[] bytes = operations.toArray();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int shard = 0;
    long since = 0;
    while (in.hasRemaining()) {
      byte verb = in.get();
      if (verb == NEW_SHARD) {
        shard = in.getChar();
      } else if (verb == NEW_GROUP) {
        since = in.getLong();
      } else {
        int length = in.getShort();
        var name = new Utf8Name(bytes, in.position(), in.position() + length);
        in.position(name.to);
        reader.onOperation(VERBS[verb], shard, since, name);
      }
    }
  }

  private void makeRoom(int bytes) {
    if (packed.remaining() < bytes) {
      packed = ByteBuffer.allocate(2 * packed.capacity() + bytes).put(packed.flip());
    }
  }
}
