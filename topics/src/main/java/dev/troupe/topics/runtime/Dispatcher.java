package dev.troupe.topics.runtime;

import dev.troupe.names.resource.Resources;
import dev.troupe.topics.admission.NodeAdmission;
import dev.troupe.topics.relay.RelayTable;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.wire.FrameBatch;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicLinks;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicQuestion;
import java.util.Map;

/** Passes what the links bring to the part that it is for. A kind may not be declared here yet. */
record Dispatcher(
    Map<String, LocalKind> kinds,
    RelayTable relays,
    Submissions submissions,
    NodeAdmission door,
    TopicLinks links,
    OwedLists lists,
    Resources names)
    implements Link.Listener {
  @Override
  public void onFrame(long attachment, TopicEntry entry, int date) {
    relays.onFrame(attachment, entry, date);
  }

  @Override
  public void onFrames(FrameBatch frames, int date) {
    relays.onFrames(frames, date);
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
  public void onOutcome(Link from, TopicMessage.Outcome outcome) {
    submissions.onOutcome(from.node(), outcome);
  }

  @Override
  public void onPing(Link from, long round) {
    from.send(door.pong(round, holdsAllNames()));
  }

  @Override
  public boolean holdsAllNames() {
    return names.holdsAllNames();
  }

  @Override
  public void onPong(Link from, TopicMessage.Pong pong) {
    door.onPong(from, pong);
  }

  @Override
  public void onCopied(TopicMessage.Copied copied) {
    if (kinds.get(copied.topic().kind()) instanceof LocalKind kind) {
      kind.owned().onCopied(copied.topic().id(), copied.epoch());
    }
  }

  @Override
  public void onQuestion(TopicQuestion question, Link.Reply reply) {
    LocalKind kind = kinds.get(question.topic().kind());
    String id = question.topic().id();
    if (kind == null) {
      boolean counts = question instanceof TopicQuestion.ListSubscribers;
      reply.accept(
          counts ? TopicAnswer.Listed.nobody(links.areSettled()) : new TopicAnswer.Unknown());
      return;
    }
    switch (question) {
      case TopicQuestion.Adopt _ -> kind.owned().handOver(id, reply);
      case TopicQuestion.Copy copy -> kind.owned().readBackFrom(id, copy.newest(), reply);
      case TopicQuestion.Earlier earlier ->
          kind.owned().readHistory(earlier, answer -> lists.send(reply, answer));
      case TopicQuestion.ListNodes _ -> lists.send(reply, kind.owned().attachedNodes(id));
      case TopicQuestion.ListSubscribers list ->
          kind.relays().listSubscribers(list, answer -> lists.send(reply, answer));
    }
  }

  @Override
  public void onOpened(Link link) {
    relays.onOpened(link);
  }

  @Override
  public void onLongSilence(Link link) {
    relays.onLongSilence(link, !links.areSeveralSilent());
  }

  @Override
  public void onEnded(Link link) {
    relays.onEnded(link);
  }
}
