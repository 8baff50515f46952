package dev.troupe.topics.relay;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Watch;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Update;
import dev.troupe.topics.wire.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One process's place in a relay. Its methods are for the relay's steps, but for the public ones.
 *
 * <p>While its mailbox is past the high mark it is <i>lagging</i>, and is sent nothing but a
 * suspension. When there is room again it is told the head, and so fetches what it has missed.
 */
abstract sealed class Subscriber extends Watch implements Feed
    permits FeedSubscriber, CheckedSubscriber {
  private static final int GONE = -1;

  final AnyPid<Object> process;
  private volatile @Nullable Relay relay;
  private volatile boolean cancelled;
  private @Nullable String name;
  private int index = GONE;
  private boolean lagging;

  Subscriber(AnyPid<Object> process) {
    this.process = process;
  }

  abstract void onEntry(Entry entry, Delivery delivery);

  abstract void onHead(Update.Head<Object> head, Delivery delivery);

  /** The same for a head that no other subscriber is being sent. */
  void onOwnHead(Update.Head<Object> head, Delivery delivery) {
    onHead(head, delivery);
  }

  /** Whether such a head is still in its mailbox. Any thread may ask. */
  boolean hasUnreadHead() {
    return false;
  }

  abstract void onSuspended(Event.Suspended<Object> suspended, Delivery delivery);

  /** Returns false if it has been cancelled already. */
  final boolean join(Relay joined, int place) {
    relay = joined;
    if (cancelled) {
      return false;
    }
    index = place;
    name = joined.kind.engine.labelsOf(process).stream().findFirst().orElse(null);
    process.watch(this);
    return true;
  }

  final Relay relay() {
    return Objects.requireNonNull(relay);
  }

  /** What its process went by when it subscribed. */
  final @Nullable String name() {
    return name;
  }

  final void setIndex(int place) {
    index = place;
  }

  final boolean hasLeft() {
    return index == GONE;
  }

  /** Whether it may be sent one more message. If not, it is lagging from now on. */
  final boolean hasRoom() {
    if (!lagging && process.isCongested()) {
      lagging = true;
      relay().onLagging(this);
    }
    return !lagging;
  }

  final void lookForRoom() {
    lagging = false;
    if (!hasLeft() && hasRoom()) {
      relay().tellWhereItStands(this);
    }
  }

  @Override
  public final void repeatHead() {
    if (relay instanceof Relay joined && !hasUnreadHead()) {
      joined.execute(
          () -> {
            if (!hasLeft()) {
              onRepeat();
              joined.tellWhereItStands(this);
            }
          });
    }
  }

  /** A new reader has to be told what the others know. */
  void onRepeat() {}

  @Override
  public final void cancel() {
    cancelled = true;
    if (relay instanceof Relay joined) {
      joined.execute(this::leave);
    }
  }

  @Override
  public final void fire(Pid<?> pid, Reason reason) {
    Relay joined = relay();
    joined.execute(
        () -> {
          if (!cancelled && name != null && Absentees.willReturn(reason)) {
            joined.onAbsent(name);
          }
          leave();
        });
  }

  private void leave() {
    if (!hasLeft()) {
      process.unwatch(this);
      relay().remove(this, index);
      index = GONE;
    }
  }
}
