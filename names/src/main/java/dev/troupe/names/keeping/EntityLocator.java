package dev.troupe.names.keeping;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.rpc.JobBacklog;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Purpose;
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
public final class EntityLocator {
  private static final LookupResult UNSURE = new LookupResult.Unsure();
  private static final int LOOKUPS_AT_ONCE = 4096;

  /** Most take only a place in a list for one replica, and their results need no worker. */
  private static final int LOCATED_AT_ONCE = 16_384;

  /** The starts of one shard share a write, and there are hundreds of shards. */
  private static final int COMMANDS_AT_ONCE = 16_384;

  private final NamesRpc rpc;
  private final EntityHost entityHost;
  private final Directory directory;
  private final HostSelector hostSelector;
  private final JobBacklog live;

  /**
   * A recovery's sends and monitors. They ask as live ones do, to keep their order with recalls.
   */
  private final JobBacklog sending;

  private final JobBacklog reaching;
  private final JobBacklog locating;
  private final JobBacklog commands;
  private final BlockedRetries briefObstacles;
  private final BlockedRetries longObstacles;

  /**
   * Makes the lines.
   *
   * @param workers see {@link JobBacklog#recovery}
   */
  public EntityLocator(EntityHost entityHost, Executor workers) {
    this.entityHost = entityHost;
    rpc = entityHost.rpc;
    directory = entityHost.directory;
    hostSelector = entityHost.hostSelector;
    live = JobBacklog.live(rpc, LOOKUPS_AT_ONCE);
    sending = JobBacklog.live(rpc, LOOKUPS_AT_ONCE);
    reaching = JobBacklog.recovery(rpc, LOOKUPS_AT_ONCE, workers);
    locating = JobBacklog.recovery(rpc, LOCATED_AT_ONCE, Runnable::run);
    commands = JobBacklog.live(rpc, COMMANDS_AT_ONCE);
    briefObstacles = new BlockedRetries(rpc, entityHost.holder, Duration.ofSeconds(1));
    longObstacles = new BlockedRetries(rpc, entityHost.holder, Duration.ofSeconds(5));
  }

  /** Looks for the holder, and starts nothing. See {@link Directory#lookUp}. */
  public void find(String name, boolean caching, Consumer<LookupResult> then) {
    finding(name, caching, NamesTiming.CLAIM, then).enqueue();
  }

  /** Finds a holder to cache, but gives up as soon as it or its replicas are out of reach. */
  public void findInReach(
      String name, Duration patience, Runnable ifOutOfReach, Consumer<LookupResult> then) {
    finding(name, true, patience, then).impatient().ifOutOfReach(ifOutOfReach).enqueue();
  }

  private RetryLoop<LookupResult> finding(
      String name, boolean caching, Duration patience, Consumer<LookupResult> then) {
    Consumer<RetryLoop<LookupResult>> attempt =
        retryLoop ->
            lookUp(retryLoop, briefObstacles, name, caching, found -> conclude(retryLoop, found));
    return new RetryLoop<>(rpc, live, patience, UNSURE, attempt, then).strict();
  }

  /** Finds a kept process to send to and cache, and starts it if need be. */
  public void use(String name, Placement placement, Consumer<LookupResult> then) {
    use(name, placement, true, NamesTiming.SEARCH, () -> false, () -> {}, then);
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
      Consumer<LookupResult> then) {
    Consumer<RetryLoop<LookupResult>> attempt =
        retryLoop ->
            lookUp(
                retryLoop,
                briefObstacles,
                name,
                true,
                found -> use(retryLoop, name, placement, found));
    new RetryLoop<>(rpc, isLive ? live : sending, patience, UNSURE, attempt, then)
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
      SearchUrgency urgency,
      BooleanSupplier abandoned,
      Consumer<LookupResult> then) {
    Consumer<RetryLoop<LookupResult>> attempt =
        retryLoop -> {
          if (!blockIfCutOff(retryLoop, name)) {
            lookUp(
                retryLoop,
                longObstacles,
                name,
                true,
                found -> use(retryLoop, name, placement, found));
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
      SearchUrgency urgency,
      BooleanSupplier cancelled,
      Consumer<Optional<NodeId>> then) {
    Consumer<RetryLoop<Optional<NodeId>>> attempt =
        retryLoop -> {
          if (cancelled.getAsBoolean()) {
            retryLoop.finish(Optional.empty());
          } else if (entityHost.hasResource(name)) {
            retryLoop.finish(Optional.of(rpc.self()));
          } else if (likely != null
              && retryLoop.isFirstAttempt()
              && hostSelector.hosts(likely, Keys.kind(name))) {
            askToHold(retryLoop, likely, name);
          } else if (!blockIfCutOff(retryLoop, name)) {
            Consumer<LookupResult> next =
                ifSure(
                    retryLoop,
                    longObstacles,
                    name,
                    found -> locate(retryLoop, name, placement, found));
            if (mayGuess) {
              directory.guess(name, retryLoop.isLive(), next);
            } else {
              directory.lookUp(name, false, retryLoop.isLive(), next);
            }
          }
        };
    search(urgency, locating, Optional.empty(), attempt, then).enqueue();
  }

  /** See {@link NamesQuestion.Hurry}. It is tried once, since it only saves time. */
  public void hurry(String name) {
    directory.lookUp(
        name,
        false,
        found -> found.host().ifPresent(node -> rpc.tell(node, new NamesQuestion.Hurry(name))));
  }

  /** Starts a kept process unless it runs, and reports it once its id is on disk. */
  public void start(String name, Placement placement, Consumer<LookupResult> then) {
    command(
        UNSURE,
        retryLoop -> summon(retryLoop, hostSelector.place(name, placement), name, Purpose.START),
        then);
  }

  /** Stops a kept process for good, and tells whether it was running; nothing if that is unsure. */
  public void stop(String name, Consumer<Optional<Boolean>> then) {
    command(
        Optional.empty(),
        retryLoop -> askYesOrNo(retryLoop, rpc.self(), new NamesQuestion.Dismiss(name)),
        then);
  }

  /** Has a kept process handed to a node, and tells whether it was; nothing if that is unsure. */
  public void move(String name, String nextOwner, Consumer<Optional<Boolean>> then) {
    command(
        Optional.empty(),
        retryLoop ->
            lookUp(
                retryLoop,
                briefObstacles,
                name,
                false,
                found -> move(retryLoop, name, nextOwner, found)),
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

  private <T> RetryLoop<T> search(
      SearchUrgency urgency,
      JobBacklog recovery,
      T otherwise,
      Consumer<RetryLoop<T>> attempt,
      Consumer<T> then) {
    return new RetryLoop<>(
            rpc,
            urgency == SearchUrgency.RECOVERY ? recovery : live,
            NamesTiming.LONG_SEARCH,
            otherwise,
            attempt,
            then)
        .onceBlocked(urgency == SearchUrgency.LIVE ? live : recovery);
  }

  private <T> void command(T otherwise, Consumer<RetryLoop<T>> attempt, Consumer<T> then) {
    new RetryLoop<>(rpc, commands, NamesTiming.SEARCH, otherwise, attempt, then).enqueue();
  }

  /** One replica may still know the holder, but that is not worth asking for a crowd. */
  private boolean blockIfCutOff(RetryLoop<?> retryLoop, String name) {
    return directory.get(name) == null && longObstacles.blockIfCutOff(retryLoop, name);
  }

  private void lookUp(
      RetryLoop<?> retryLoop,
      BlockedRetries obstacles,
      String name,
      boolean caching,
      Consumer<LookupResult> then) {
    directory.lookUp(name, caching, retryLoop.isLive(), ifSure(retryLoop, obstacles, name, then));
  }

  /** Passes on any lookup result but an unsure one, after which the retry loop is tried again. */
  private Consumer<LookupResult> ifSure(
      RetryLoop<?> retryLoop, BlockedRetries obstacles, String name, Consumer<LookupResult> then) {
    return lookupResult -> {
      if (!(lookupResult instanceof LookupResult.Unsure(var lostHolder, long lapsesAt))) {
        then.accept(lookupResult);
      } else if (obstacles.blockIfCutOff(retryLoop, name)) {
        return;
      } else if (lostHolder != null && !entityHost.holder.isResponsive(lostHolder)) {
        obstacles.blockUntilLapse(retryLoop, lostHolder, lapsesAt);
      } else {
        retryLoop.retry();
      }
    };
  }

  private static void conclude(RetryLoop<LookupResult> retryLoop, LookupResult lookupResult) {
    if ((lookupResult instanceof LookupResult.Vacant vacant && !vacant.certain())
        || (lookupResult instanceof LookupResult.Busy busy && busy.hasSuccessor())) {
      retryLoop.retry();
    } else {
      retryLoop.finish(lookupResult);
    }
  }

  private void use(
      RetryLoop<LookupResult> retryLoop,
      String name,
      Placement placement,
      LookupResult lookupResult) {
    switch (lookupResult) {
      case LookupResult.Found _, LookupResult.Leaving _ -> retryLoop.finish(lookupResult);
      // Only its own node knows whether it has rested.
      case LookupResult.GivenUp(NodeId node, _) -> summon(retryLoop, node, name, Purpose.USE);
      case LookupResult.Busy(NodeId node, _) -> summon(retryLoop, node, name, Purpose.USE);
      case LookupResult.Dormant(NodeId node) -> summon(retryLoop, node, name, Purpose.USE);
      case LookupResult.Vacant vacant ->
          summon(retryLoop, hostFor(name, placement, vacant), name, Purpose.USE);
      case LookupResult.Reported _, LookupResult.Unsure _ -> retryLoop.retry();
    }
  }

  private void locate(
      RetryLoop<Optional<NodeId>> retryLoop,
      String name,
      Placement placement,
      LookupResult lookupResult) {
    if (lookupResult instanceof LookupResult.Vacant vacant) {
      // A crowd's searches come from all nodes at once, and should meet and not race.
      boolean isOfACrowd = !retryLoop.isLive() && placement == Placement.NEAR_CALLER;
      askToHold(
          retryLoop,
          isOfACrowd ? hostSelector.nextOwner(name) : hostFor(name, placement, vacant),
          name);
    } else if (lookupResult instanceof LookupResult.Busy(NodeId node, _)) {
      askToHold(retryLoop, node, name); // It may not have won yet.
    } else {
      retryLoop.finish(lookupResult.host());
    }
  }

  private @Nullable NodeId hostFor(String name, Placement placement, LookupResult.Vacant vacant) {
    return vacant.orphan() ? hostSelector.nextOwner(name) : hostSelector.place(name, placement);
  }

  private static void askToHold(
      RetryLoop<Optional<NodeId>> retryLoop, @Nullable NodeId host, String name) {
    retryLoop.ask(
        host,
        new NamesQuestion.Summon(name, Purpose.LOCATE, retryLoop.isLive()),
        (node, answer) -> {
          if (answer == Plain.YES) {
            retryLoop.finish(Optional.of(node));
          } else {
            retryLoop.retry();
          }
        });
  }

  private static void move(
      RetryLoop<Optional<Boolean>> retryLoop,
      String name,
      String nextOwner,
      LookupResult lookupResult) {
    switch (lookupResult) {
      case LookupResult.Found found ->
          askYesOrNo(retryLoop, found.node(), new NamesQuestion.Move(name, nextOwner));
      case LookupResult.GivenUp _, LookupResult.Dormant _ -> retryLoop.finish(Optional.of(false));
      case LookupResult.Vacant(boolean orphan, boolean certain) when certain && !orphan ->
          retryLoop.finish(Optional.of(false));
      case LookupResult.Vacant _,
          LookupResult.Leaving _,
          LookupResult.Busy _,
          LookupResult.Reported _,
          LookupResult.Unsure _ ->
          retryLoop.retry();
    }
  }

  private static void askYesOrNo(
      RetryLoop<Optional<Boolean>> retryLoop, NodeId node, NamesQuestion question) {
    retryLoop.ask(
        node,
        question,
        (_, answer) -> {
          if (answer == Plain.UNSURE) {
            retryLoop.retry();
          } else {
            retryLoop.finish(Optional.of(answer == Plain.YES));
          }
        });
  }

  private void summon(
      RetryLoop<LookupResult> retryLoop, @Nullable NodeId host, String name, Purpose purpose) {
    retryLoop.ask(
        host,
        new NamesQuestion.Summon(name, purpose, retryLoop.isLive()),
        (node, answer) -> {
          switch (answer) {
            case NamesAnswer.Here(long process) ->
                retryLoop.finish(new LookupResult.Found(node, process));
            case NamesAnswer.Leaving(long process) ->
                retryLoop.finish(new LookupResult.Leaving(new LookupResult.Found(node, process)));
            case NamesAnswer.GivenUp(var reason) ->
                retryLoop.finish(new LookupResult.GivenUp(node, reason));
            default -> retryLoop.retry();
          }
        });
  }
}
