package dev.troupe.cluster.consensus;

import dev.troupe.cluster.consensus.Packet.Append;
import dev.troupe.cluster.consensus.Packet.Appended;
import dev.troupe.cluster.consensus.Packet.Entry;
import dev.troupe.cluster.consensus.Packet.Mismatched;
import dev.troupe.cluster.consensus.Packet.PreVote;
import dev.troupe.cluster.consensus.Packet.PreVoted;
import dev.troupe.cluster.consensus.Packet.Vote;
import dev.troupe.cluster.consensus.Packet.Voted;
import dev.troupe.process.Bytes;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;

/** Between MicroRaft's messages and ours. Queries, snapshots and hand-overs are never used. */
final class Translation {
  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private Translation() {}

  static Packet toPacket(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest ask -> new PreVote(term, ask.getLastLogTerm(), ask.getLastLogIndex());
      case PreVoteResponse answer -> new PreVoted(term, answer.isGranted());
      case VoteRequest ask ->
          new Vote(term, ask.getLastLogTerm(), ask.getLastLogIndex(), ask.isSticky());
      case VoteResponse answer -> new Voted(term, answer.isGranted());
      case AppendEntriesRequest append ->
          new Append(
              term,
              append.getPreviousLogTerm(),
              append.getPreviousLogIndex(),
              append.getCommitIndex(),
              append.getLogEntries().stream().map(Translation::toEntry).toList(),
              append.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse answer ->
          new Appended(term, answer.getLastLogIndex(), answer.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse answer ->
          new Mismatched(
              term, answer.getExpectedNextIndex(), answer.getFlowControlSequenceNumber());
      default -> throw new IllegalArgumentException("a short log never needs " + message);
    };
  }

  static RaftMessage toMessage(Object group, Voter sender, Packet packet) {
    return switch (packet) {
      case PreVote ask ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(ask.term())
              .setLastLogTerm(ask.lastTerm())
              .setLastLogIndex(ask.lastIndex())
              .build();
      case PreVoted answer ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(answer.term())
              .setGranted(answer.granted())
              .build();
      case Vote ask ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(ask.term())
              .setLastLogTerm(ask.lastTerm())
              .setLastLogIndex(ask.lastIndex())
              .setSticky(ask.sticky())
              .build();
      case Voted answer ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(answer.term())
              .setGranted(answer.granted())
              .build();
      case Append append -> toRequest(group, sender, append);
      case Appended answer ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(answer.term())
              .setLastLogIndex(answer.lastIndex())
              .setFlowControlSequenceNumber(answer.flow())
              .build();
      case Mismatched answer ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(answer.term())
              .setExpectedNextIndex(answer.nextIndex())
              .setFlowControlSequenceNumber(answer.flow())
              .build();
    };
  }

  private static RaftMessage toRequest(Object group, Voter sender, Append append) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(append.term())
        .setPreviousLogTerm(append.previousTerm())
        .setPreviousLogIndex(append.previousIndex())
        .setCommitIndex(append.commit())
        .setLogEntries(append.entries().stream().map(Translation::toLogEntry).toList())
        .setFlowControlSequenceNumber(append.flow())
        .build();
  }

  private static Entry toEntry(LogEntry entry) {
    return new Entry(entry.getTerm(), entry.getIndex(), (Bytes) entry.getOperation());
  }

  private static LogEntry toLogEntry(Entry entry) {
    return MODELS
        .createLogEntryBuilder()
        .setTerm(entry.term())
        .setIndex(entry.index())
        .setOperation(entry.command())
        .build();
  }
}
