package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.node.Node;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Subscription;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The reads for P4: of what was just written, and round and round of all that ever was. */
final class Reads {
  private static final int SUBSCRIBED_SECONDS = 20;

  private final State state;
  private final String self;
  private final Recorder recorder;
  private long swept;

  Reads(Node node, Recorder recorder) {
    state = node.state();
    self = node.id().name();
    this.recorder = recorder;
  }

  void start(Pulse pulse) {
    pulse.every(250, "recent reads", this::readRecent);
    pulse.every(80, "sweep", this::sweep);
    pulse.every(3_000, "subscriptions", this::subscribe);
  }

  /** These are frequent, since a write lies only on stand-ins for just a moment after a heal. */
  void startAgreed(Pulse pulse) {
    pulse.every(200, "agreed reads", () -> readAgreed(draw(5)));
    pulse.every(100, "agreed reads of the newest key", () -> readAgreed(0));
  }

  private void readAgreed(int periodsAgo) {
    long began = recorder.now();
    String key = Keys.set(Math.max(0, Keys.periodAt(began) - periodsAgo));
    state
        .set(key, Long.class)
        .readAgreed()
        .thenAccept(
            set -> {
              String source = set.byAllHomes() ? "agreed" : "any";
              recorder.record(new Fact.ReadSet(key, source, began, text(set.value())));
            });
  }

  private void readRecent() {
    long period = Math.max(0, Keys.periodAt(recorder.now()) - draw(6));
    if (draw(3) == 0) {
      readSet(state, "any", Keys.set(period));
      readCounter(state, "any", Keys.counter(period));
    } else {
      readOwnCopies(period);
    }
  }

  private void sweep() {
    swept = swept < Keys.periodAt(recorder.now()) ? swept + 1 : 0;
    readOwnCopies(swept);
  }

  private void readOwnCopies(long period) {
    if (state.homes(Keys.set(period)).contains(self)) {
      readSet(state.replica(self), self, Keys.set(period));
    }
    if (state.homes(Keys.counter(period)).contains(self)) {
      readCounter(state.replica(self), self, Keys.counter(period));
    }
  }

  private void readSet(State from, String source, String key) {
    long began = recorder.now();
    from.set(key, Long.class)
        .read()
        .thenAccept(set -> recorder.record(new Fact.ReadSet(key, source, began, text(set))));
  }

  private void readCounter(State from, String source, String key) {
    long began = recorder.now();
    from.counter(key)
        .read()
        .thenAccept(value -> recorder.record(new Fact.ReadCounter(key, source, began, value)));
  }

  private void subscribe() {
    var copy = new Copy(Keys.set(Keys.periodAt(recorder.now())));
    Subscription subscription = state.set(copy.key, Long.class).subscribe(copy::apply);
    CompletableFuture.delayedExecutor(SUBSCRIBED_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              copy.record();
              subscription.close();
            });
  }

  private static String text(Collection<Long> elements) {
    return elements.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** A set as its subscriber knows it. */
  private final class Copy {
    final String key;
    private @Nullable Set<Long> elements;

    Copy(String key) {
      this.key = key;
    }

    synchronized void apply(SharedSet.Change<Long> change) {
      if (elements == null || change.snapshot()) {
        elements = new HashSet<>();
      }
      elements.removeAll(change.removed());
      elements.addAll(change.added());
    }

    synchronized void record() {
      String seen = text(elements == null ? Set.of() : elements);
      recorder.record(new Fact.ReadSet(key, "subscription", recorder.now(), seen));
    }
  }
}
