package dev.troupe.names.runtime;

import dev.troupe.names.Placement;
import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Sighting;
import dev.troupe.names.keeping.Seeker;
import dev.troupe.names.route.Resolver;
import dev.troupe.names.site.Site;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.Question;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Answers the routes' questions from the protocol, and turns its sightings into pids. */
record Finder(
    Desk desk,
    Reaches reaches,
    BiFunction<NodeId, Long, Pid<?>> pids,
    Function<String, Placement> placementOfKind,
    Function<String, MailboxLimit> mailboxOfKind)
    implements Resolver {
  /** The mailbox of a registered process is unknown, and so taken to be small. */
  private static final MailboxLimit OF_THE_REGISTERED = new MailboxLimit(1_000, 1 << 20);

  /** What a watcher is told of a sighting that found no process. */
  static Reason reasonOf(Sighting sighting) {
    return switch (sighting) {
      case Sighting.GivenUp givenUp -> new Answer.GivenUp(givenUp.reason()).toReason();
      case Sighting.Unsure _ -> Reason.NO_CONNECTION;
      case Sighting.Vacant _,
          Sighting.Busy _,
          Sighting.Dormant _,
          Sighting.Found _,
          Sighting.Leaving _ ->
          Reason.NO_PROCESS;
    };
  }

  @SuppressWarnings("unchecked") // Names are untyped between nodes, as pids are.
  <M> Pid<M> pid(Sighting.Found found) {
    return (Pid<M>) pids.apply(found.node(), found.process());
  }

  @Override
  public void resolve(
      String name,
      Duration patience,
      Consumer<Pid<?>> found,
      Consumer<Pid<?>> leaving,
      Consumer<Reason> failed,
      BooleanSupplier abandoned) {
    Consumer<Sighting> then =
        sighting -> {
          if (sighting instanceof Sighting.Found holder) {
            found.accept(pid(holder));
          } else if (sighting instanceof Sighting.Leaving(var holder)) {
            leaving.accept(pid(holder));
          } else {
            failed.accept(reasonOf(sighting));
          }
        };
    if (desk.isClosed()) {
      failed.accept(Reason.SHUTDOWN);
    } else if (Keys.isKept(name)) {
      Placement placement = placementOfKind.apply(Keys.kind(name));
      desk.post(() -> desk.protocol.seeker.use(name, placement, patience, abandoned, then));
    } else {
      desk.post(() -> desk.protocol.seeker.find(name, true, patience, then));
    }
  }

  @Override
  public void resolveOn(
      NodeId node, String name, Consumer<Pid<?>> found, Consumer<Pid<?>> leaving, Runnable failed) {
    Consumer<Answer> then =
        answer -> {
          if (answer instanceof Answer.Here(long holder)) {
            found.accept(pids.apply(node, holder));
          } else if (answer instanceof Answer.Leaving(long holder)) {
            leaving.accept(pids.apply(node, holder));
          } else {
            failed.run();
          }
        };
    Question question =
        Keys.isKept(name)
            ? new Question.Summon(name, Question.Purpose.USE, true)
            : new Question.Confirm(name, true);
    desk.post(() -> desk.protocol.site.ask(node, question, then));
  }

  @Override
  public void hurry(String name) {
    desk.post(() -> desk.protocol.seeker.hurry(name));
  }

  @Override
  public MailboxLimit mailboxOf(String name) {
    return Keys.isKept(name) ? mailboxOfKind.apply(Keys.kind(name)) : OF_THE_REGISTERED;
  }

  @Override
  public int members() {
    Site site = desk.protocol.site;
    return site.hasView() ? Math.max(1, site.view().members().size()) : 1;
  }

  @Override
  public Duration patience(String name) {
    return Keys.isKept(name) ? Seeker.PATIENCE : Directory.PATIENCE;
  }

  @Override
  public void askForHolder(NodeId node, String name, Consumer<LongPredicate> then) {
    desk.post(
        () ->
            desk.protocol.site.ask(
                node,
                new Question.Confirm(name, false),
                answer -> desk.engine.execute(() -> then.accept(mayBeHolder(answer)))));
  }

  private static LongPredicate mayBeHolder(Answer answer) {
    return number ->
        answer instanceof Answer.Here(long holder)
            ? number == holder
            : answer == Answer.Plain.UNSURE;
  }

  @Override
  public void findHolderOn(NodeId node, String name, Consumer<Optional<Pid<?>>> then) {
    desk.post(() -> findHolderOn(node, name, 0, then));
  }

  /** A node cannot say while its lease is overdue. That ends soon, with a renewal or a loss. */
  private void findHolderOn(
      NodeId node, String name, int failures, Consumer<Optional<Pid<?>>> then) {
    Site site = desk.protocol.site;
    site.ask(
        node,
        new Question.Confirm(name, false),
        answer -> {
          if (answer instanceof Answer.Here(long holder)) {
            desk.engine.execute(() -> then.accept(Optional.of(pids.apply(node, holder))));
          } else if (answer == Answer.Plain.UNSURE && site.isUp(node)) {
            site.retry(failures, () -> findHolderOn(node, name, failures + 1, then));
          } else {
            desk.engine.execute(() -> then.accept(Optional.empty()));
          }
        });
  }

  @Override
  public void askIfHeldOn(NodeId node, String name, Consumer<Presence> then) {
    Site site = desk.protocol.site;
    Consumer<Answer> onAnswer =
        answer -> {
          Presence presence = presenceIn(answer);
          if (presence == Presence.HOLDER) {
            site.tell(node, new Question.Hurry(name));
          }
          desk.engine.execute(() -> then.accept(presence));
        };
    desk.post(() -> site.ask(node, new Question.Confirm(name, false), onAnswer));
  }

  private static Presence presenceIn(Answer answer) {
    if (answer instanceof Answer.Here) {
      return Presence.HOLDER;
    }
    return answer == Answer.Plain.UNSURE ? Presence.UNSURE : Presence.NO_HOLDER;
  }

  @Override
  public CompletableFuture<Boolean> mayBeHeld(String name) {
    return desk.request(
        request ->
            desk.protocol.seeker.find(
                name,
                false,
                sighting ->
                    request.succeed(
                        sighting instanceof Sighting.Found
                            || sighting instanceof Sighting.Unsure)));
  }

  @Override
  public void findCourier(Question.Carry carry, NodeId holder, Consumer<Optional<Pid<?>>> then) {
    Site site = desk.protocol.site;
    desk.post(
        () -> {
          List<NodeId> able =
              site.peers().stream()
                  .filter(node -> !node.equals(site.self()) && !node.equals(holder))
                  .filter(node -> knows(node, carry.name()) && knows(node, carry.receiver()))
                  .toList();
          if (able.isEmpty()) {
            desk.engine.execute(() -> then.accept(Optional.empty()));
            return;
          }
          NodeId node = able.get(site.random().nextInt(able.size()));
          site.ask(
              node, carry, answer -> desk.engine.execute(() -> then.accept(pidIn(answer, node))));
        });
  }

  /** A host of both kinds can read the messages, and send by the receiver's name. */
  private boolean knows(NodeId node, String name) {
    return !Keys.isKept(name) || desk.protocol.keeper.isHostOf(Keys.kind(name), node);
  }

  private Optional<Pid<?>> pidIn(Answer answer, NodeId node) {
    return answer instanceof Answer.Here(long number)
        ? Optional.of(pids.apply(node, number))
        : Optional.empty();
  }

  @Override
  public AnyPid<?> nobodyOn(NodeId node) {
    return AnyPid.of(pids.apply(node, 0L));
  }

  @Override
  public List<String> namesOf(Pid<?> local) {
    return tenuresOf(local).map(tenure -> tenure.name).toList();
  }

  @Override
  public boolean holds(Pid<?> local, String name) {
    return tenuresOf(local).anyMatch(tenure -> tenure.name.equals(name) && tenure.hasWon());
  }

  private Stream<Tenure> tenuresOf(Pid<?> local) {
    return desk.engine.attachmentsOf(local).stream()
        .filter(Tenure.class::isInstance)
        .map(Tenure.class::cast);
  }
}
