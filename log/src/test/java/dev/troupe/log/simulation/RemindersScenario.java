package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Persistence;
import dev.troupe.log.Saved;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Caller;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Entities set and cancel reminders while they move, crash, stop and are passivated. Each has a
 * diary as its state, in which it notes every reminder that it sets, cancels or gets.
 *
 * <p>At each start, the reminders must be those that the diary has as open. None may come early, or
 * once the diary has closed it. In the end nobody sends to the entities, yet each reminder that was
 * acknowledged must come. After that, no seat may have any left to start an entity for.
 */
public final class RemindersScenario implements Scenario {
  private static final String KIND = "sleeper";
  private static final int ENTITIES = 32;
  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofSeconds(1));

  /** What an entity gets. */
  public sealed interface Message {}

  /** Set a reminder of that number. */
  public record Plan(int number, long delayMillis) implements Message {}

  /** Cancel any one. */
  public record Cancel() implements Message {}

  /** A reminder. */
  public record Ring(int number, long dueMillis) implements Message {}

  /** The numbers of the reminders that are set, and of those that have come or were cancelled. */
  public record Diary(List<Integer> open, List<Integer> closed) {
    Diary opening(int number) {
      return new Diary(with(open, number), closed);
    }

    Diary closing(int number) {
      return new Diary(open.stream().filter(it -> it != number).toList(), with(closed, number));
    }

    private static List<Integer> with(List<Integer> numbers, int more) {
      return Stream.concat(numbers.stream(), Stream.of(more)).toList();
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final DiskFaults disks;
  private final boolean holdsNotes;

  /** By the diaries that were acknowledged or loaded. */
  private final Set<Integer> owed = new TreeSet<>();

  private final Set<Integer> closed = new HashSet<>();
  private int lastNumber;
  private boolean healed;

  /** The entities are being started for their diaries. */
  private boolean isOver;

  /** Their plans were still on the way when the seats had no reminder left. */
  private final Set<Integer> setSinceOver = new HashSet<>();

  /** For one simulation. */
  public RemindersScenario(Simulation simulation) {
    this.simulation = simulation;
    disks = new DiskFaults(simulation);
    Duration repairAfter = Duration.ofSeconds(simulation.random().nextBoolean() ? 10 : 600);
    cluster = new SimulatedCluster(simulation, repairAfter, this::declare);
    cluster.losesDisksOnlyIf(disks::mayLose);
    holdsNotes = simulation.random().nextInt(4) == 0;
  }

  private void declare(WholeNode node) {
    node.cluster().register(Message.class);
    Persistence logs = SavingNode.install(simulation, node);
    var empty = new Diary(List.of(), List.of());
    if (holdsNotes) {
      logs.keepWithNotes(KIND, Diary.class, empty, saved -> new Entity(node, saved), OPTIONS);
    } else {
      logs.keepSaved(KIND, Diary.class, empty, saved -> new Entity(node, saved), OPTIONS);
    }
  }

  private final class Entity implements Behavior<Message> {
    private final WholeNode node;
    private final Saved<Diary> diary;

    Entity(WholeNode node, Saved<Diary> diary) {
      this.node = node;
      this.diary = diary;
      Caller.act(diary::get); // Ends a run whose lease has run out while it loaded.
      var set = diary.reminders().keySet().stream().map(Integer::valueOf).sorted().toList();
      var open = diary.get().open().stream().sorted().toList();
      simulation.guard(
          () ->
              check(
                  set.equals(open), "%s has the reminders %s, and not %s", diary.id(), set, open));
      onConfirmed(diary.get());
    }

    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Plan(int number, long delay) -> {
          diary.remind(
              self, "" + number, Duration.ofMillis(delay), new Ring(number, nowMillis() + delay));
          save(diary.get().opening(number));
          if (isOver) {
            setSinceOver.add(number);
          }
        }
        case Cancel _ ->
            diary.get().open().stream()
                .findFirst()
                .ifPresent(
                    number -> {
                      save(diary.get().closing(number));
                      diary.cancelReminder("" + number);
                    });
        case Ring ring -> {
          simulation.count("reminders delivered");
          simulation.guard(
              () -> {
                check(diary.get().open().contains(ring.number()), "%s has come again", ring);
                check(
                    !isOver || setSinceOver.contains(ring.number()),
                    "%s was forgotten by its seats",
                    ring);
                check(nowMillis() >= ring.dueMillis(), "%s has come early", ring);
              });
          save(diary.get().closing(ring.number()));
        }
      }
      switch (simulation.random().nextInt(20)) {
        case 0 -> throw new IllegalStateException("on purpose");
        case 1 -> self.stop();
        case 2 -> killSoon(self.pid());
        default -> {}
      }
    }

    @Override
    public void onStop(Context<Message> self, Reason reason) {
      if (simulation.random().nextBoolean()) {
        save(diary.get());
      }
    }

    private void save(Diary next) {
      diary.save(next).thenAccept(RemindersScenario.this::onConfirmed);
    }

    private void killSoon(Pid<Message> pid) {
      simulation.after(
          Duration.ofNanos(simulation.between(Duration.ofNanos(1000), Duration.ofMillis(20))),
          () -> node.simulated().execute(() -> node.processes().kill(pid)));
    }
  }

  private void onConfirmed(Diary diary) {
    closed.addAll(diary.closed());
    owed.addAll(diary.open());
    owed.removeIf(closed::contains);
  }

  private long nowMillis() {
    return simulation.now() / 1_000_000;
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    disks.start();
    simulation.every(Duration.ofMillis(200), this::act);
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    double draw = simulation.random().nextDouble();
    SimulatedNode node = simulation.pick(simulation.nodes());
    Kept<Message> entity = WholeNode.of(node).kept(KIND, "" + (int) (ENTITIES * draw * draw));
    var plan =
        new Plan(
            ++lastNumber, simulation.random().nextInt(simulation.pick(List.of(1, 3_000, 40_000))));
    switch (simulation.random().nextInt(10)) {
      case 0 -> node.execute(() -> entity.moveTo(node.id().name()));
      case 1 -> node.execute(entity::stop);
      case 2 -> node.execute(() -> entity.send(new Cancel()));
      default -> node.execute(() -> entity.send(plan));
    }
  }

  @Override
  public void onHealed() {
    healed = true;
    disks.onHealed();
    cluster.onHealed();
  }

  @Override
  public void checkProgress() {
    cluster.checkProgress();
    for (SimulatedNode node : simulation.nodes()) {
      for (var due : LogDisk.of(node.machine()).reminders()) {
        var seat = node.view().orElseThrow().roster(due.shard()).seatOf(node.id());
        check(seat.isEmpty(), "%s still has %s", node, due);
      }
    }
    if (!owed.isEmpty()) {
      // A handler may have died between its save and the confirmation, so the diaries decide.
      isOver = true;
      SimulatedNode node = simulation.nodes().getFirst();
      for (int id = 0; id < ENTITIES; id++) {
        node.execute(WholeNode.of(node).kept(KIND, "" + id)::start);
      }
      check(false, "the reminders %s have not come", owed);
    }
  }

  @Override
  public void boot(SimulatedNode node) {
    disks.onBoot(node);
    cluster.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.onCrash(node);
  }

  @Override
  public void checkSafety() {
    cluster.checkSafety();
  }

  @Override
  public Duration patience() {
    return cluster.patience();
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.mayLoseDisk(machine);
  }

  @Override
  public void drain(SimulatedNode node) {
    cluster.drain(node);
  }
}
