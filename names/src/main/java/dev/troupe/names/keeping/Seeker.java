package dev.troupe.names.keeping;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.site.Backlog;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, starts, moves and stops processes by name, wherever they are. Each request keeps trying
 * while nodes fail and processes move, and ends as unsure when its time is up.
 *
 * <p>Requests stand in separate lines, so that a message's look-up never waits for a crowd that is
 * recovering, or for starts that wait for disks. A recovery has three: a process that has been
 * reached goes on to locate its topics, and should not stand behind all who have yet to be reached.
 */
public final class Seeker {
  /** Long enough for a node to be lost, and then the one that was to take over. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Long enough to sit out a partition. */
  public static final Duration LONG_PATIENCE = Duration.ofMinutes(1);

  private static final Sighting UNSURE = new Sighting.Unsure();
  private static final int LOOKUPS_AT_ONCE = 4096;

  /** Most take only a place in a list for one replica, and their results need no worker. */
  private static final int LOCATED_AT_ONCE = 16_384;

  /** The starts of one shard share a write, and there are hundreds of shards. */
  private static final int COMMANDS_AT_ONCE = 16_384;

  private final Site site;
  private final Keeper keeper;
  private final Directory directory;
  private final Market market;
  private final Backlog live;

  /**
   * A recovery's sends and monitors. They ask as live ones do, to keep their order with recalls.
   */
  private final Backlog sending;

  private final Backlog reaching;
  private final Backlog locating;
  private final Backlog commands;
  private final Obstacles briefObstacles;
  private final Obstacles longObstacles;

  /**
   * Makes the lines.
   *
   * @param afterRepair runs a task once shared state is not being repaired
   * @param workers see {@link Backlog#recovery}
   */
  public Seeker(Keeper keeper, Executor afterRepair, Executor workers) {
    this.keeper = keeper;
    site = keeper.site;
    directory = keeper.directory;
    market = keeper.market;
    live = Backlog.live(site, LOOKUPS_AT_ONCE);
    sending = Backlog.live(site, LOOKUPS_AT_ONCE);
    reaching =
        Backlog.recovery(
            site, LOOKUPS_AT_ONCE, task -> afterRepair.execute(() -> workers.execute(task)));
    locating = Backlog.recovery(site, LOCATED_AT_ONCE, afterRepair);
    commands = Backlog.live(site, COMMANDS_AT_ONCE);
    briefObstacles = new Obstacles(site, keeper.holder, Duration.ofSeconds(1));
    longObstacles = new Obstacles(site, keeper.holder, Duration.ofSeconds(5));
  }

  /** Looks for the holder, and starts nothing. See {@link Directory#lookUp}. */
  public void find(String name, boolean caching, Consumer<Sighting> then) {
    finding(name, caching, Directory.PATIENCE, then).enqueue();
  }

  /** Finds a holder to cache, but gives up as soon as it or its replicas are out of reach. */
  public void findInReach(
      String name, Duration patience, Runnable ifOutOfReach, Consumer<Sighting> then) {
    finding(name, true, patience, then).impatient().ifOutOfReach(ifOutOfReach).enqueue();
  }

  private Quest<Sighting> finding(
      String name, boolean caching, Duration patience, Consumer<Sighting> then) {
    Consumer<Quest<Sighting>> attempt =
        quest -> lookUp(quest, briefObstacles, name, caching, found -> conclude(quest, found));
    return new Quest<>(site, live, patience, UNSURE, attempt, then).strict();
  }

  /** Finds a kept process to send to and cache, and starts it if need be. */
  public void use(String name, Placement placement, Consumer<Sighting> then) {
    use(name, placement, true, PATIENCE, () -> false, () -> {}, then);
  }

  /**
   * The same, for live work or a recovery, within another time, and unless it is {@code abandoned}
   * before.
   */
  public void use(
      String name,
      Placement placement,
      boolean isLive,
      Duration patience,
      BooleanSupplier abandoned,
      Runnable ifOutOfReach,
      Consumer<Sighting> then) {
    Consumer<Quest<Sighting>> attempt =
        quest ->
            lookUp(quest, briefObstacles, name, true, found -> use(quest, name, placement, found));
    new Quest<>(site, isLive ? live : sending, patience, UNSURE, attempt, then)
        .strict()
        .unless(abandoned)
        .ifOutOfReach(ifOutOfReach)
        .enqueue();
  }

  /**
   * Like {@link #use}, for somebody who has nothing to send yet, and waits for as long as a
   * partition may last.
   */
  public void reach(
      String name,
      Placement placement,
      Urgency urgency,
      BooleanSupplier abandoned,
      Consumer<Sighting> then) {
    Consumer<Quest<Sighting>> attempt =
        quest -> {
          if (!blockIfCutOff(quest, name)) {
            lookUp(quest, longObstacles, name, true, found -> use(quest, name, placement, found));
          }
        };
    search(urgency, reaching, UNSURE, attempt, then).unless(abandoned).enqueue();
  }

  /**
   * Finds the node that has a name's resource, and has one take the name if none holds it. It waits
   * as {@link #reach} does.
   *
   * @param likely is asked first
   * @param mayGuess whether the word of one replica will do
   */
  public void locate(
      String name,
      Placement placement,
      @Nullable NodeId likely,
      boolean mayGuess,
      Urgency urgency,
      BooleanSupplier cancelled,
      Consumer<Optional<NodeId>> then) {
    Consumer<Quest<Optional<NodeId>>> attempt =
        quest -> {
          if (cancelled.getAsBoolean()) {
            quest.finish(Optional.empty());
          } else if (keeper.hasResource(name)) {
            quest.finish(Optional.of(site.self()));
          } else if (likely != null
              && quest.isFirstAttempt()
              && market.hosts(likely, Keys.kind(name))) {
            askToHold(quest, likely, name);
          } else if (!blockIfCutOff(quest, name)) {
            Consumer<Sighting> next =
                ifSure(quest, longObstacles, name, found -> locate(quest, name, placement, found));
            if (mayGuess) {
              directory.guess(name, quest.isLive(), next);
            } else {
              directory.lookUp(name, false, quest.isLive(), next);
            }
          }
        };
    search(urgency, locating, Optional.empty(), attempt, then).enqueue();
  }

  /** See {@link Question.Hurry}. It is tried once, since it only saves time. */
  public void hurry(String name) {
    directory.lookUp(
        name,
        false,
        found -> found.host().ifPresent(node -> site.tell(node, new Question.Hurry(name))));
  }

  /** Starts a kept process unless it runs, and reports it once its id is on disk. */
  public void start(String name, Placement placement, Consumer<Sighting> then) {
    command(
        UNSURE, quest -> summon(quest, market.place(name, placement), name, Purpose.START), then);
  }

  /** Stops a kept process for good, and tells whether it was running; nothing if that is unsure. */
  public void stop(String name, Consumer<Optional<Boolean>> then) {
    command(
        Optional.empty(),
        quest -> askYesOrNo(quest, site.self(), new Question.Dismiss(name)),
        then);
  }

  /** Has a kept process handed to a node, and tells whether it was; nothing if that is unsure. */
  public void move(String name, String heir, Consumer<Optional<Boolean>> then) {
    command(
        Optional.empty(),
        quest ->
            lookUp(quest, briefObstacles, name, false, found -> move(quest, name, heir, found)),
        then);
  }

  public void tick() {
    briefObstacles.tick();
    longObstacles.tick();
    live.tick();
    sending.tick();
    reaching.tick();
    locating.tick();
    commands.tick();
  }

  private <T> Quest<T> search(
      Urgency urgency,
      Backlog recovery,
      T otherwise,
      Consumer<Quest<T>> attempt,
      Consumer<T> then) {
    return new Quest<>(
            site,
            urgency == Urgency.RECOVERY ? recovery : live,
            LONG_PATIENCE,
            otherwise,
            attempt,
            then)
        .onceBlocked(urgency == Urgency.LIVE ? live : recovery);
  }

  private <T> void command(T otherwise, Consumer<Quest<T>> attempt, Consumer<T> then) {
    new Quest<>(site, commands, PATIENCE, otherwise, attempt, then).enqueue();
  }

  /** One replica may still know the holder, but that is not worth asking for a crowd. */
  private boolean blockIfCutOff(Quest<?> quest, String name) {
    return directory.get(name) == null && longObstacles.blockIfCutOff(quest, name);
  }

  private void lookUp(
      Quest<?> quest, Obstacles obstacles, String name, boolean caching, Consumer<Sighting> then) {
    directory.lookUp(name, caching, quest.isLive(), ifSure(quest, obstacles, name, then));
  }

  /** Passes on any sighting but an unsure one, after which the quest is tried again. */
  private Consumer<Sighting> ifSure(
      Quest<?> quest, Obstacles obstacles, String name, Consumer<Sighting> then) {
    return sighting -> {
      if (!(sighting instanceof Sighting.Unsure(var lostHolder, long lapsesAt))) {
        then.accept(sighting);
      } else if (obstacles.blockIfCutOff(quest, name)) {
        return;
      } else if (lostHolder != null && !site.isUp(lostHolder)) {
        obstacles.blockUntilLapse(quest, lostHolder, lapsesAt);
      } else {
        quest.retry();
      }
    };
  }

  private static void conclude(Quest<Sighting> quest, Sighting sighting) {
    if (sighting instanceof Sighting.Vacant vacant && !vacant.certain()) {
      quest.retry();
    } else {
      quest.finish(sighting);
    }
  }

  private void use(Quest<Sighting> quest, String name, Placement placement, Sighting sighting) {
    switch (sighting) {
      case Sighting.Found _, Sighting.Leaving _ -> quest.finish(sighting);
      // Only its own node knows whether it has rested.
      case Sighting.GivenUp(NodeId node, _) -> summon(quest, node, name, Purpose.USE);
      case Sighting.Busy(NodeId node) -> summon(quest, node, name, Purpose.USE);
      case Sighting.Dormant(NodeId node) -> summon(quest, node, name, Purpose.USE);
      case Sighting.Vacant vacant ->
          summon(quest, hostFor(name, placement, vacant), name, Purpose.USE);
      case Sighting.Reported _, Sighting.Unsure _ -> quest.retry();
    }
  }

  private void locate(
      Quest<Optional<NodeId>> quest, String name, Placement placement, Sighting sighting) {
    if (sighting instanceof Sighting.Vacant vacant) {
      askToHold(quest, hostFor(name, placement, vacant), name);
    } else if (sighting instanceof Sighting.Busy(NodeId node)) {
      askToHold(quest, node, name); // It may not have won yet.
    } else {
      quest.finish(sighting.host());
    }
  }

  private @Nullable NodeId hostFor(String name, Placement placement, Sighting.Vacant vacant) {
    return vacant.orphan() ? market.heir(name) : market.place(name, placement);
  }

  private static void askToHold(Quest<Optional<NodeId>> quest, @Nullable NodeId host, String name) {
    quest.ask(
        host,
        new Question.Summon(name, Purpose.LOCATE, quest.isLive()),
        (node, answer) -> {
          if (answer == Plain.YES) {
            quest.finish(Optional.of(node));
          } else {
            quest.retry();
          }
        });
  }

  private static void move(
      Quest<Optional<Boolean>> quest, String name, String heir, Sighting sighting) {
    switch (sighting) {
      case Sighting.Found found -> askYesOrNo(quest, found.node(), new Question.Move(name, heir));
      case Sighting.GivenUp _, Sighting.Dormant _ -> quest.finish(Optional.of(false));
      case Sighting.Vacant(boolean orphan, boolean certain) when certain && !orphan ->
          quest.finish(Optional.of(false));
      case Sighting.Vacant _,
          Sighting.Leaving _,
          Sighting.Busy _,
          Sighting.Reported _,
          Sighting.Unsure _ ->
          quest.retry();
    }
  }

  private static void askYesOrNo(Quest<Optional<Boolean>> quest, NodeId node, Question question) {
    quest.ask(
        node,
        question,
        (_, answer) -> {
          if (answer == Plain.UNSURE) {
            quest.retry();
          } else {
            quest.finish(Optional.of(answer == Plain.YES));
          }
        });
  }

  private void summon(Quest<Sighting> quest, @Nullable NodeId host, String name, Purpose purpose) {
    quest.ask(
        host,
        new Question.Summon(name, purpose, quest.isLive()),
        (node, answer) -> {
          switch (answer) {
            case Answer.Here(long process) -> quest.finish(new Sighting.Found(node, process));
            case Answer.Leaving(long process) ->
                quest.finish(new Sighting.Leaving(new Sighting.Found(node, process)));
            case Answer.GivenUp(var reason) -> quest.finish(new Sighting.GivenUp(node, reason));
            default -> quest.retry();
          }
        });
  }
}
