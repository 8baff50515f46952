package dev.troupe.cluster.consensus;

import dev.troupe.process.Bytes;
import java.util.List;

/** Raft's messages, as records that can travel between nodes. */
public sealed interface Packet {
  /** Would you vote for me? */
  record PreVote(int term, int lastTerm, long lastIndex) implements Packet {}

  /** The answer to {@link PreVote}. */
  record PreVoted(int term, boolean granted) implements Packet {}

  /** Vote for me. */
  record Vote(int term, int lastTerm, long lastIndex, boolean sticky) implements Packet {}

  /** The answer to {@link Vote}. */
  record Voted(int term, boolean granted) implements Packet {}

  /** Entries from the leader, or none as a heartbeat. {@code flow} pairs it with its answer. */
  record Append(
      int term, int previousTerm, long previousIndex, long commit, List<Entry> entries, long flow)
      implements Packet {}

  /** The follower's log matches up to {@code lastIndex}. */
  record Appended(int term, long lastIndex, long flow) implements Packet {}

  /** The follower's log does not match before {@code nextIndex}. */
  record Mismatched(int term, long nextIndex, long flow) implements Packet {}

  /** One place in the log. The command is empty in the entry that opens a term. */
  record Entry(int term, long index, Bytes command) {}
}
