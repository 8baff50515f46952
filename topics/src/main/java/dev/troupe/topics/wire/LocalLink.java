package dev.troupe.topics.wire;

import dev.troupe.cluster.protocol.Intake;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.WorkDate;
import dev.troupe.process.spi.TaskEngine;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The link from a node to itself. What an owner sends is handed over at once, so a local subscriber
 * costs no extra step. What is sent to an owner waits for a worker, since the sender may be running
 * under that owner's lock.
 */
final class LocalLink implements Link {
  private record LocalReply(Link link, Consumer<TopicAnswer> then) implements Reply {
    @Override
    public void send(Lane lane, TopicAnswer answer) {
      then.accept(answer);
    }
  }

  private final TaskEngine engine;
  private final Listener listener;

  /** A relay or a question has a few requests here at most. */
  private final Intake later;

  LocalLink(TaskEngine engine, Listener listener) {
    this.engine = engine;
    this.listener = listener;
    later = new Intake(engine);
  }

  @Override
  public NodeId node() {
    return engine.id();
  }

  @Override
  public boolean send(Lane lane, TopicMessage message) {
    switch (message) {
      case TopicMessage.ToRelay toRelay -> listener.onToRelay(toRelay);
      case TopicMessage.Outcome outcome -> listener.onOutcome(this, outcome);
      case TopicMessage.ToOwner toOwner -> later.add(() -> listener.onToOwner(this, toOwner));
      case TopicMessage.Copied copied -> listener.onCopied(copied);
      case TopicMessage.Draining _,
          TopicMessage.DrainHeard _,
          TopicMessage.Searching _,
          TopicMessage.Ping _,
          TopicMessage.Pong _,
          TopicMessage.Time _,
          TopicMessage.SteadyTime _ -> {}
      case TopicMessage.Asked _, TopicMessage.Answered _ ->
          throw new IllegalArgumentException("Questions go through ask()");
    }
    return true;
  }

  @Override
  public boolean offer(long attachment, Frame frame) {
    listener.onFrame(attachment, frame.entry(), WorkDate.of(engine.nanoTime()));
    return true;
  }

  @Override
  public void ask(TopicQuestion question, Consumer<TopicAnswer> then) {
    later.add(() -> listener.onQuestion(question, new LocalReply(this, then)));
  }

  @Override
  public void confirm(Consumer<OptionalLong> then) {
    long now = engine.nanoTime();
    then.accept(listener.holdsAllNames() ? OptionalLong.of(now) : OptionalLong.empty());
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isGivenUp() {
    return false;
  }

  @Override
  public boolean isCongested(Lane lane) {
    return false;
  }

  @Override
  public void whenClear(Lane lane, Runnable task) {
    engine.execute(task);
  }

  @Override
  public void enqueue(Line line, Turn turn) {
    engine.execute(turn::take);
  }

  @Override
  public void enqueueAgain(Line line, Turn turn) {
    enqueue(line, turn);
  }

  @Override
  public boolean ifRoomFor(int bytes, Runnable send) {
    send.run();
    return true;
  }
}
