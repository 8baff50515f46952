package dev.troupe.names.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The answer to a {@link NamesQuestion}. */
public sealed interface NamesAnswer {
  /** The answers that need no detail. Their order is part of the protocol. */
  enum Plain implements NamesAnswer {
    /** Done. For a claim: granted, and the replica did not know the name. */
    YES,
    /** Granted; the process was affirmed under this group, and the replica has heard of no stop. */
    KNOWN,
    /** As {@link #KNOWN}, but under another group. */
    KNOWN_ONCE,
    /** Refused, or not here. */
    NO,
    /** The name is held here, but its process is starting, restarting or stopping. */
    BUSY,
    /** The peer cannot say, or its stream has ended. */
    UNSURE,
    /** The name is held here for its resource, and no process runs under it. */
    DORMANT,
    /** As {@link #BUSY}, but senders may have the pid of its next process already. */
    SUCCEEDING
  }

  /**
   * What a replica has made of a petition.
   *
   * @param each a byte for each operation: the ordinal of a {@link Plain}, and a bit if it is
   *     signed, and one if that signature differs from the last
   * @param signatures those of the last holders, one for each that differs
   */
  record Rulings(Bytes each, List<Signature> signatures) implements NamesAnswer {
    private static final Plain[] PLAIN = Plain.values();
    private static final int SIGNED = 0x40;
    private static final int NEW_SIGNATURE = 0x20;

    /** Collects rulings in the order of the operations. */
    public static final class Builder {
      private final byte[] each;
      private final List<Signature> signatures = new ArrayList<>(0);
      private int count;

      public Builder(int most) {
        each = new byte[most];
      }

      public void signNext(Signature signature) {
        each[count] = SIGNED;
        if (signatures.isEmpty() || !signatures.getLast().equals(signature)) {
          each[count] |= NEW_SIGNATURE;
          signatures.add(signature);
        }
      }

      public void add(Plain ruling) {
        each[count++] |= (byte) ruling.ordinal();
      }

      public Rulings build() {
        return new Rulings(Bytes.copyOf(each, 0, count), List.copyOf(signatures));
      }
    }

    public Plain get(int index) {
      return PLAIN[each.get(index) & ~(SIGNED | NEW_SIGNATURE)];
    }

    public boolean isSigned(int index) {
      return (each.get(index) & SIGNED) != 0;
    }

    public boolean hasNewSignature(int index) {
      return (each.get(index) & NEW_SIGNATURE) != 0;
    }

    @Override
    public String toString() {
      return IntStream.range(0, each.length()).mapToObj(this::get).toList().toString();
    }
  }

  /**
   * A replica, in its {@code view}, has granted the name to {@code node}, whose lease has so long
   * to run.
   */
  record GrantedTo(NodeId node, int millisLeft, long view) implements NamesAnswer {}

  /**
   * A replica, in its {@code view}, has granted the name to nobody. An orphan's process should be
   * running.
   */
  record Free(boolean orphan, long view) implements NamesAnswer {}

  /** An answer for each name of a list, as its place among the {@code distinct} ones. */
  record Each(List<NamesAnswer> distinct, Bytes places) implements NamesAnswer {
    public NamesAnswer get(int index) {
      return distinct.get(places.get(index) & 0xff);
    }
  }

  /** Names in their order, or none if there are no more. */
  record Listed(List<String> names) implements NamesAnswer {}

  /** So much has been set aside for a successor's inheritance. */
  record Room(long bytes) implements NamesAnswer {}

  /** A replica's fencing token. */
  record Token(long value) implements NamesAnswer {}

  /** The answering node's process of this number holds the name. */
  record Here(long process) implements NamesAnswer {}

  /** As {@link Here}, but it is finishing its work, and takes only what that may depend on. */
  record Leaving(long process) implements NamesAnswer {}

  /** Ask that node instead. */
  record Elsewhere(NodeId node) implements NamesAnswer {}

  /** The process exceeded its restart limit, and is down. */
  record GivenUp(Reason reason) implements NamesAnswer {
    private static final int MOST_CHARACTERS = 500;

    /** The same sort of reason, with a text so short that hundreds of answers can share a frame. */
    public static Reason shorten(Reason reason) {
      return switch (reason) {
        case Reason.Standard _ -> reason;
        case Reason.Shutdown(String detail) -> new Reason.Shutdown(shorten(detail));
        case Reason.Failed(String detail) -> new Reason.Failed(shorten(detail));
        case Reason.Crashed(String exception, String message) ->
            new Reason.Crashed(shorten(exception), shorten(message));
      };
    }

    /** What those who wanted the process are told. */
    public Reason toReason() {
      return new Reason.Shutdown("given up after " + reason);
    }

    private static String shorten(String text) {
      String whole = String.valueOf(text);
      if (whole.length() <= MOST_CHARACTERS) {
        return text;
      }
      boolean splitsAPair = Character.isHighSurrogate(whole.charAt(MOST_CHARACTERS - 1));
      return whole.substring(0, splitsAPair ? MOST_CHARACTERS - 1 : MOST_CHARACTERS) + "...";
    }
  }
}
