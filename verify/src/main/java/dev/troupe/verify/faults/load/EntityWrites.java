package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;
import static java.util.stream.Collectors.joining;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Entities that keep moving, and keep adding to and removing from a set and a map of their own
 * without waiting for any write.
 *
 * <p>Each slot of time brings a new element, which is written for 8 s and then left alone. That
 * spans a failover, and a late write is not hidden by those that follow.
 */
final class EntityWrites {
  private static final int ENTITIES = 8;
  private static final long SLOT = RunClock.SECOND / 2;
  private static final int OPEN_SLOTS = 16;
  private static final int LAST_WRITES = 10;
  private static final int TICK_MILLIS = 100;

  record Tick() {}

  private final Node node;
  private final Recorder recorder;
  private int reads;

  EntityWrites(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
  }

  void start(Pulse working, Pulse watching) {
    Duration tick = Duration.ofMillis((long) TICK_MILLIS * working.slowdown());
    KeepAlive<Tick> entities = node.keepAlive("writer", id -> new Entity(id, tick));
    working.every(
        1_000,
        "entities",
        () -> {
          var entity = entities.get(Integer.toString(draw(ENTITIES)));
          var _ = entity.start().thenCompose(_ -> entity.moveTo(node.id().name()));
        });
    watching.every(1_000, "entities' keys", () -> read(Integer.toString(reads++ % ENTITIES)));
  }

  private final class Entity implements Behavior<Tick> {
    private final String id;
    private final Duration tick;

    Entity(String id, Duration tick) {
      this.id = id;
      this.tick = tick;
    }

    @Override
    public void onStart(Context<Tick> self) {
      write(handoverElement());
      self.sendAfter(tick, new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick message) {
      write(recorder.now() / SLOT + draw(OPEN_SLOTS));
      self.sendAfter(tick, new Tick());
    }

    /** These queue behind each other, and so race with the successor's first write. */
    @Override
    public void onStop(Context<Tick> self, Reason reason) {
      for (int i = 0; i < LAST_WRITES; i++) {
        write(handoverElement());
      }
    }

    private long handoverElement() {
      return -1 - recorder.now() / SLOT;
    }

    private void write(long element) {
      long write = recorder.newId();
      boolean removes = draw(2) == 0;
      Write made;
      if (element % 2 == 0) {
        recorder.record(new Fact.EntityWriting(write, setKey(id), element, removes ? 0 : 1));
        made = removes ? set(id).remove(element) : set(id).add(element);
      } else {
        recorder.record(new Fact.EntityWriting(write, mapKey(id), element, removes ? 0 : write));
        made = removes ? map(id).remove(element) : map(id).at(element).set(write);
      }
      var _ = made.outcome().thenAccept(end -> recorder.record(written(write, end)));
    }
  }

  private static Fact written(long write, WriteOutcome outcome) {
    return new Fact.EntityWritten(
        write,
        outcome instanceof WriteOutcome.Refused refused
            ? refused.why().name()
            : outcome.getClass().getSimpleName());
  }

  private void read(String id) {
    long began = recorder.now();
    var _ =
        set(id)
            .read()
            .thenAccept(all -> recordRead(setKey(id), began, all.stream().map(e -> e + "=1")));
    var _ =
        map(id)
            .read()
            .thenAccept(
                all ->
                    recordRead(
                        mapKey(id),
                        began,
                        all.entrySet().stream()
                            .flatMap(e -> e.getValue().stream().map(v -> e.getKey() + "=" + v))));
  }

  private void recordRead(String key, long began, Stream<String> values) {
    recorder.record(new Fact.EntityRead(key, began, values.collect(joining(","))));
  }

  private SharedSet<Long> set(String id) {
    return node.state().set(setKey(id), Long.class);
  }

  private SharedMap<Long, SharedRegister<Long>, Set<Long>> map(String id) {
    return node.state().map(mapKey(id), Long.class, Kind.register(Long.class));
  }

  private static String setKey(String id) {
    return "entity-set/" + id;
  }

  private static String mapKey(String id) {
    return "entity-map/" + id;
  }
}
