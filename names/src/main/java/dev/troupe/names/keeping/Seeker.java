package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Group;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question;
import dev.troupe.names.wire.Question.Purpose;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, starts, moves and stops processes by name, wherever they are. Each request keeps trying
 * while nodes fail and processes move, and ends as unsure when its time is up.
 */
public final class Seeker {
  /** Long enough for a node to be lost, and then the one that was to take over. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Site site;
  private final Directory directory;
  private final Market market;
  private final Turnstile turnstile;

  public Seeker(Keeper keeper) {
    site = keeper.site;
    directory = keeper.directory;
    market = keeper.market;
    turnstile = new Turnstile(site);
  }

  /** Looks for the holder, and starts nothing. See {@link Directory#lookUp}. */
  public void find(String name, boolean caching, Consumer<Sighting> then) {
    find(name, caching, Directory.PATIENCE, then);
  }

  /** The same, within another time. */
  public void find(String name, boolean caching, Duration patience, Consumer<Sighting> then) {
    Quest.start(
        site,
        patience,
        new Sighting.Unsure(),
        quest -> lookUp(quest, name, caching, found -> conclude(quest, found)),
        then);
  }

  /** Finds a kept process to send to and cache, and starts it if need be. */
  public void use(String name, Placement placement, Consumer<Sighting> then) {
    use(name, placement, PATIENCE, then);
  }

  /** The same, within another time. */
  public void use(String name, Placement placement, Duration patience, Consumer<Sighting> then) {
    Quest.start(
        site,
        patience,
        new Sighting.Unsure(),
        quest -> lookUp(quest, name, true, found -> use(quest, name, placement, found)),
        then);
  }

  /**
   * Finds the node that has a name's resource, and has one take the name if none holds it.
   *
   * @param likely is asked first
   */
  public void locate(
      String name, Placement placement, @Nullable NodeId likely, Consumer<Optional<NodeId>> then) {
    Quest.start(
        site,
        PATIENCE,
        Optional.empty(),
        quest -> {
          if (likely != null && quest.isFirstAttempt() && market.hosts(likely, Keys.kind(name))) {
            askToHold(quest, likely, name);
          } else {
            lookUp(quest, name, false, found -> locate(quest, name, placement, found));
          }
        },
        then);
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
    Quest.start(
        site,
        PATIENCE,
        new Sighting.Unsure(),
        quest -> summon(quest, market.place(name, placement), name, Purpose.START),
        then);
  }

  /** Stops a kept process for good, and tells whether it was running; nothing if that is unsure. */
  public void stop(String name, Consumer<Optional<Boolean>> then) {
    Quest.start(
        site,
        PATIENCE,
        Optional.empty(),
        quest -> askYesOrNo(quest, site.self(), new Question.Dismiss(name)),
        then);
  }

  /** Has a kept process handed to a node, and tells whether it was; nothing if that is unsure. */
  public void move(String name, String heir, Consumer<Optional<Boolean>> then) {
    Quest.start(
        site,
        PATIENCE,
        Optional.empty(),
        quest -> lookUp(quest, name, false, found -> move(quest, name, heir, found)),
        then);
  }

  public void tick() {
    turnstile.tick();
  }

  /** Passes on any sighting but an unsure one, after which the quest is tried again. */
  private void lookUp(Quest<?> quest, String name, boolean caching, Consumer<Sighting> then) {
    turnstile.pass(
        endTurn -> {
          if (quest.isDone()) {
            endTurn.run();
            return;
          }
          directory.lookUp(
              name,
              caching,
              sighting -> {
                if (!(sighting instanceof Sighting.Unsure)) {
                  then.accept(sighting);
                } else if (isCutOffFrom(name)) {
                  quest.retryAfterRest();
                } else {
                  quest.retry();
                }
                endTurn.run();
              });
        });
  }

  private boolean isCutOffFrom(String name) {
    if (!site.hasView()) {
      return false;
    }
    Group group = site.view().group(site.view().shardOf(name));
    return group.seats().stream().filter(seat -> site.reachable(seat) != null).count()
        < group.majority();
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
      case Sighting.Unsure _ -> quest.retry();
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
        new Question.Summon(name, Purpose.LOCATE),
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
      case Sighting.Vacant _, Sighting.Leaving _, Sighting.Busy _, Sighting.Unsure _ ->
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
        new Question.Summon(name, purpose),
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
