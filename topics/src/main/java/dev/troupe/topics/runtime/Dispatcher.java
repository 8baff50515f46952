package dev.troupe.topics.runtime;

import dev.troupe.topics.admission.Door;
import dev.troupe.topics.relay.RelayTable;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.wire.Answer;
import dev.troupe.topics.wire.Entry;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.Links;
import dev.troupe.topics.wire.Question;
import dev.troupe.topics.wire.TopicMessage;
import java.util.Map;

/** Passes what the links bring to the part that it is for. A kind may not be declared here yet. */
record Dispatcher(
    Map<String, LocalKind> kinds,
    RelayTable relays,
    Submissions submissions,
    Door door,
    Links links,
    OwedLists lists)
    implements Link.Listener {
  @Override
  public void onFrame(long attachment, Entry entry) {
    relays.onFrame(attachment, entry);
  }

  @Override
  public void onToRelay(TopicMessage.ToRelay message) {
    relays.onMessage(message);
  }

  @Override
  public void onToOwner(Link from, TopicMessage.ToOwner message) {
    if (kinds.get(message.topic().kind()) instanceof LocalKind kind) {
      kind.owned().onMessage(from, message);
    } else {
      from.send(new TopicMessage.Ended(message.attachment(), null, false));
    }
  }

  @Override
  public void onOutcome(TopicMessage.Outcome outcome) {
    submissions.onReceipt(outcome.ticket(), outcome.receipt());
  }

  @Override
  public void onPong(Link from, long round) {
    door.onPong(from, round);
  }

  @Override
  public void onCopied(TopicMessage.Copied copied) {
    if (kinds.get(copied.topic().kind()) instanceof LocalKind kind) {
      kind.owned().onCopied(copied.topic().id(), copied.epoch());
    }
  }

  @Override
  public void onQuestion(Question question, Link.Reply reply) {
    LocalKind kind = kinds.get(question.topic().kind());
    String id = question.topic().id();
    if (kind == null) {
      boolean counts = question instanceof Question.ListSubscribers;
      reply.accept(counts ? Answer.Listed.nobody(links.areSettled()) : new Answer.Unknown());
      return;
    }
    switch (question) {
      case Question.Adopt _ -> kind.owned().handOver(id, reply);
      case Question.Copy copy -> kind.owned().readBackFrom(id, copy.newest(), reply);
      case Question.Earlier earlier ->
          kind.owned().readHistory(earlier, answer -> lists.send(reply, answer));
      case Question.ListNodes _ -> lists.send(reply, kind.owned().attachedNodes(id));
      case Question.ListSubscribers list ->
          kind.relays().listSubscribers(list, answer -> lists.send(reply, answer));
    }
  }

  @Override
  public void onOpened(Link link) {
    relays.onOpened(link);
  }

  @Override
  public void onEnded(Link link) {
    relays.onEnded(link);
  }
}
