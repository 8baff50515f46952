package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.Undelivered;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Letters that are large or slow to decode, to kept processes that are moved just behind them and
 * are slow to stop. Couriers send one such letter and end, while a bystander monitors them.
 */
final class Parcels {
  sealed interface Parcel {
    long writer();

    long number();
  }

  record Small(long writer, long number) implements Parcel {}

  record Large(long writer, long number, List<Row> rows) implements Parcel {}

  record Row(long id, String text) {}

  /** It is not plain, so a worker decodes it. */
  record Slow(long writer, long number) implements Parcel {
    Slow {
      LockSupport.parkNanos(DECODING.toNanos());
    }
  }

  /** The bystander answers once it monitors the courier. */
  record Watch(long courier, Pid<Boolean> pid) {}

  private record Tick() {}

  private static final int DEPOTS = 20;
  private static final int BYSTANDERS = 6;
  private static final Duration DECODING = Duration.ofMillis(100);
  private static final Duration BETWEEN_PARCELS = Duration.ofSeconds(1);
  private static final int LONGEST_STOP_MILLIS = 2_500;
  private static final List<Row> ROWS =
      LongStream.range(0, 8_000).mapToObj(id -> new Row(id, "row number " + id)).toList();

  private final Node node;
  private final Recorder recorder;
  private final KeepAlive<Parcel> depots;
  private final KeepAlive<Watch> bystanders;

  Parcels(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    depots = node.keepAlive("depot", _ -> new Depot());
    bystanders = node.keepAlive("bystander", _ -> new Bystander());
  }

  void start(Pulse pulse) {
    node.spawn(new Writer(anyDepot()));
    pulse.every(2_000, "couriers", () -> node.spawn(Script.of(this::runAsCourier)));
  }

  private Kept<Parcel> anyDepot() {
    return depots.get(Integer.toString(draw(DEPOTS)));
  }

  private void ship(Kept<Parcel> depot, long writer, long number) {
    Parcel parcel =
        switch (draw(4)) {
          case 0 -> new Large(writer, number, ROWS);
          case 1 -> new Slow(writer, number);
          default -> new Small(writer, number);
        };
    recorder.record(new Fact.Shipping(writer, number, parcel.getClass().getSimpleName()));
    recorder.record(new Fact.Mailing(writer, number));
    depot.send(parcel);
  }

  private void move(Kept<Parcel> depot) {
    List<Member> others = node.cluster().reachable();
    if (!others.isEmpty()) {
      var _ = depot.moveTo(others.get(draw(others.size())).name());
    }
  }

  /** Its letter often waits for a stop hook, which is nothing to the bystander. */
  private void runAsCourier(Context<Boolean> self) {
    long id = recorder.newId();
    bystanders.get(Integer.toString(draw(BYSTANDERS))).send(new Watch(id, self.pid()));
    if (self.receive(Duration.ofSeconds(5)).isPresent()) {
      Kept<Parcel> depot = anyDepot();
      if (draw(2) == 0) {
        move(depot);
        self.processes().sleep(Duration.ofMillis(draw(400)));
      }
      ship(depot, id, 1);
      recorder.record(new Fact.CourierEnding(id));
    }
  }

  private final class Depot implements Behavior<Parcel> {
    private final long reader = recorder.newId();

    @Override
    public void onMessage(Context<Parcel> self, Parcel parcel) {
      if (parcel instanceof Large large && !large.rows.equals(ROWS)) {
        recorder.record(new Fact.Surprise("a parcel is not what was sent"));
      }
      recorder.record(new Fact.Received(parcel.writer(), parcel.number(), reader));
    }

    @Override
    public void onStop(Context<Parcel> self, Reason reason) {
      self.processes().sleep(Duration.ofMillis(draw(2) * draw(LONGEST_STOP_MILLIS)));
    }
  }

  private final class Bystander implements Behavior<Watch> {
    private final Map<Pid<?>, Long> couriers = new HashMap<>();

    @Override
    public void onMessage(Context<Watch> self, Watch watch) {
      couriers.put(watch.pid, watch.courier);
      self.monitor(watch.pid);
      watch.pid.send(true);
    }

    @Override
    public void onDown(Context<Watch> self, Down down) {
      if (couriers.remove(down.pid()) instanceof Long courier) {
        recorder.record(new Fact.CourierDown(courier, down.reason().toString()));
      }
    }
  }

  private final class Writer implements Behavior<Tick> {
    private final long id = recorder.newId();
    private final Kept<Parcel> depot;
    private long sent;

    Writer(Kept<Parcel> depot) {
      this.depot = depot;
    }

    @Override
    public void onStart(Context<Tick> self) {
      self.monitor(depot);
      self.pid().send(new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      ship(depot, id, ++sent);
      ship(depot, id, ++sent);
      if (draw(4) == 0) {
        move(depot);
      }
      self.sendAfter(BETWEEN_PARCELS, tick);
    }

    @Override
    public void onDown(Context<Tick> self, Down down) {
      recorder.record(new Fact.ReaderDown(id, down.reason().toString()));
      self.monitor(depot);
    }

    @Override
    public void onUndelivered(Context<Tick> self, Undelivered notice) {
      recorder.record(new Fact.Returned(id, ((Parcel) notice.message()).number()));
    }
  }
}
