package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.history.Fact.Writing.EVERY_ENTRY;
import static dev.troupe.verify.faults.load.Pulse.draw;
import static java.util.stream.Collectors.joining;

import dev.troupe.node.Node;
import dev.troupe.state.Kind;
import dev.troupe.state.Shared;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.State;
import dev.troupe.state.Subscription;
import dev.troupe.state.Write;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Writes and reads registers, flags and maps of registers for P4. All nodes write those of a period
 * during it, and again some periods later, when the first values have had time to settle. A value
 * is the id of its write.
 */
final class Values {
  private static final int ENTRIES = 16;
  private static final int PERIODS_UNTIL_REWRITTEN = 3;
  private static final int SUBSCRIBED_SECONDS = 25;

  private final State state;
  private final String self;
  private final Recorder recorder;
  private long swept;

  Values(Node node, Recorder recorder) {
    state = node.state();
    self = node.id().name();
    this.recorder = recorder;
  }

  void start(Pulse working, Pulse watching) {
    working.every(70, "values", this::write);
    working.every(300, "recent values", this::readRecent);
    watching.every(80, "sweep of values", this::sweep);
    watching.every(3_000, "subscriptions to values", this::subscribe);
  }

  private void write() {
    long now = Keys.periodAt(recorder.now());
    boolean again = now >= PERIODS_UNTIL_REWRITTEN && draw(3) == 0;
    long period = again ? now - PERIODS_UNTIL_REWRITTEN : now;
    // In every other period the second round only removes, so that nothing may be left.
    boolean removes = (again && period % 2 == 0) || draw(5) == 0;
    switch (draw(6)) {
      case 0 -> writeRegister(Keys.register(period), removes);
      case 1 -> writeFlag(Keys.flag(period), removes);
      default -> writeMap(Keys.map(period), removes);
    }
  }

  private void writeRegister(String key, boolean removes) {
    SharedRegister<Long> register = state.register(key, Long.class);
    if (removes) {
      write(key, "clear", 0, _ -> register.clear());
    } else {
      write(key, "set", 0, register::set);
    }
  }

  private void writeFlag(String key, boolean removes) {
    if (removes) {
      write(key, "clear", 0, _ -> state.flag(key).disable());
    } else {
      write(key, "enable", 0, _ -> state.flag(key).enable());
    }
  }

  private void writeMap(String key, boolean removes) {
    var map = map(state, key);
    int entry = draw(ENTRIES);
    if (!removes) {
      write(key, "set", entry, map.at(entry)::set);
    } else if (draw(60) == 0) {
      write(key, "clear", EVERY_ENTRY, _ -> draw(2) == 0 ? map.clear() : state.delete(key));
    } else {
      write(key, "clear", entry, _ -> draw(2) == 0 ? map.remove(entry) : map.at(entry).clear());
    }
  }

  private void write(String key, String action, int entry, LongFunction<Write> make) {
    long id = recorder.newId();
    recorder.record(new Fact.Writing(id, key, action, entry));
    make.apply(id)
        .outcome()
        .thenAccept(
            end -> recorder.record(new Fact.Written(id, end.getClass().getSimpleName(), 0)));
  }

  private void readRecent() {
    read(Math.max(0, Keys.periodAt(recorder.now()) - draw(8)), draw(3) == 0 ? "any" : self);
  }

  private void sweep() {
    swept = swept < Keys.periodAt(recorder.now()) ? swept + 1 : 0;
    read(swept, self);
  }

  private void read(long period, String source) {
    State from = source.equals(self) ? state.replica(self) : state;
    String register = Keys.register(period);
    read(register, source, from.register(register, Long.class), values -> text(Map.of(0, values)));
    read(Keys.flag(period), source, from.flag(Keys.flag(period)), Values::text);
    read(Keys.map(period), source, map(from, Keys.map(period)), Values::text);
  }

  private <V> void read(String key, String source, Shared<V, ?> shared, Function<V, String> text) {
    if (!source.equals(self) || state.homes(key).contains(self)) {
      long began = recorder.now();
      shared
          .read()
          .thenAccept(
              it -> recorder.record(new Fact.ReadValues(key, source, began, text.apply(it))));
    }
  }

  private void subscribe() {
    String key = Keys.map(Keys.periodAt(recorder.now()));
    var copy = new Copy();
    Subscription subscription = map(state, key).subscribe(copy::apply);
    CompletableFuture.delayedExecutor(SUBSCRIBED_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              recorder.record(
                  new Fact.ReadValues(key, "subscription", recorder.now(), copy.describe()));
              subscription.close();
            });
  }

  private static SharedMap<Integer, SharedRegister<Long>, Set<Long>> map(State from, String key) {
    return from.map(key, Integer.class, Kind.register(Long.class));
  }

  private static String text(boolean flag) {
    return flag ? Fact.ReadValues.ENABLED : "";
  }

  private static String text(Map<Integer, Set<Long>> entries) {
    return entries.entrySet().stream()
        .flatMap(entry -> entry.getValue().stream().map(value -> entry.getKey() + "=" + value))
        .sorted()
        .collect(joining(","));
  }

  /** A map as its subscriber knows it. */
  private static final class Copy {
    private final Map<Integer, Set<Long>> entries = new HashMap<>();

    synchronized void apply(SharedMap.Change<Integer, Set<Long>> change) {
      if (change.snapshot()) {
        entries.clear();
      }
      entries.keySet().removeAll(change.removed());
      entries.putAll(change.updated());
    }

    synchronized String describe() {
      return text(entries);
    }
  }
}
