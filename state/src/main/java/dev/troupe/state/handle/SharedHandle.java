package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Agreed;
import dev.troupe.state.Kind;
import dev.troupe.state.Shared;
import dev.troupe.state.Subscription;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.read.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reading and subscribing, which are the same for all types once they can interpret rows. */
abstract class SharedHandle<V, C> implements Shared<V, C> {
  final ValueLocation location;

  SharedHandle(ValueLocation location) {
    this.location = location;
  }

  /** The handle of any kind of value. */
  static SharedHandle<?, ?> of(Kind<?, ?> kind, ValueLocation location) {
    return switch (kind) {
      case Kind.OfSet<?> set -> new SetHandle<>(location, set.element());
      case Kind.OfMap<?, ?, ?> map -> new MapHandle<>(location, map.keys(), map.values());
      case Kind.OfCounter _ -> new CounterHandle(location);
      case Kind.OfRegister<?> register -> new RegisterHandle<>(location, register.value());
      case Kind.OfFlag _ -> new FlagHandle(location);
    };
  }

  /** The value that the rows within this handle's place stand for. */
  abstract V value(List<Row> rows);

  /** The application's values in some rows, as bytes. Their own equals may overlook a change. */
  Set<?> contents(List<Row> rows) {
    return Set.of();
  }

  final boolean hasSameContents(Difference difference) {
    return contents(difference.before()).equals(contents(difference.after()));
  }

  /** What a subscriber is told first. */
  abstract C snapshot(List<Row> rows);

  /** Copies what {@link #change} needs of a transition, and decodes nothing. */
  List<Difference> differences(Transition transition) {
    var differences = new ArrayList<Difference>(1);
    for (Bytes child : location.changedChildren(transition)) {
      differences.add(Difference.at(child, transition));
    }
    return differences;
  }

  /** Whether its elements or keys may have several {@linkplain Spellings spellings}. */
  boolean mayRespellChildren() {
    return false;
  }

  /** The class of the messages that tell a subscriber of changes. */
  WorkClass classOfChanges() {
    return WorkClass.LIVE;
  }

  /** What a subscriber is told of them, unless the value is the same as before. */
  abstract Optional<C> change(List<Difference> differences);

  @Override
  public final CompletableFuture<V> read() {
    return location.read(Integer.MAX_VALUE, this::value);
  }

  @Override
  public final CompletableFuture<Agreed<V>> readAgreed() {
    return location.readAgreed(this::value);
  }

  @Override
  public final <M> Subscription subscribe(
      Pid<M> subscriber, Function<? super C, ? extends M> toMessage) {
    var _ = location.readable();
    return StateSubscriber.ofProcess(this, location.requireLocal(subscriber), toMessage);
  }

  @Override
  public final Subscription subscribe(Consumer<? super C> listener) {
    var _ = location.readable();
    return StateSubscriber.ofListener(this, listener);
  }

  @Override
  public final String toString() {
    return Places.type(location.place()) + " '" + location.key() + "'";
  }
}
