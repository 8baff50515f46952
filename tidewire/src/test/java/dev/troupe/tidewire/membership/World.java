package dev.troupe.tidewire.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.RecordPromise;
import dev.troupe.process.Pid;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.StagedWrite;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that surrounds one clerk. Each part keeps its contract, and no more than that. */
final class World {
  /** Stands for all methods of an interface. */
  interface Methods {
    @Nullable Object call(String name, Object[] arguments);
  }

  /** What has become of one user's record. */
  final class User {
    final Replicas replicas;

    /** The rooms whose lists have the user. */
    final Set<String> listed = new HashSet<>();

    final Set<Revision> spares = new HashSet<>();

    /** Every node has heard of this version or a later one, and so distrusts older copies. */
    long spread;

    private final Map<String, Long> lastListed = new HashMap<>();
    private final Map<List<Long>, Effect> told = new HashMap<>();

    User(String name) {
      replicas = new Replicas(agenda, name, seats);
    }

    void checkTold(Revision revision) {
      assertThat(revision.version())
          .as("nobody is told a version that is not committed")
          .isLessThanOrEqualTo(replicas.chosen().version());
      if (revision.effect() instanceof Effect effect) {
        assertThat(told.computeIfAbsent(List.of(revision.era(), revision.version()), _ -> effect))
            .as("a version has one effect")
            .isEqualTo(effect);
      }
    }

    private void list(String room, boolean isMember, long order) {
      if (lastListed.merge(room, order, Math::max) == order) {
        var _ = isMember ? listed.add(room) : listed.remove(room);
      }
    }
  }

  static final long PATIENCE = Duration.ofSeconds(3).toNanos();

  final Agenda agenda;
  Note note = Note.NONE;
  boolean hasReminder;

  /** The chance that a run is replaced after any of its steps. */
  double replacements;

  /** While these are false, such work gets no answer but a failure. */
  boolean takesLists = true;

  boolean takesSpreads = true;
  boolean reachesSpares = true;
  boolean areSparesReplayed;
  Duration forEachWrite = Duration.ZERO;
  Duration betweenWrites = Duration.ZERO;
  int members = 3;
  int saves;
  int listWrites;

  private long writtenAt;
  private final int seats;
  private final Map<String, User> users = new TreeMap<>();
  private final List<Run> runs = new ArrayList<>();

  World(long seed, int seats) {
    agenda = new Agenda(seed);
    this.seats = seats;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The caller's type is erased.
  static <T> T stub(Class<?> type, Methods methods) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : methods.call(method.getName(), arguments);
    return (T) Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
  }

  @SuppressWarnings("unchecked") // A pid is sent only what it takes.
  static <M> Pid<M> pid(Consumer<M> receiver) {
    return stub(
        Pid.class,
        (_, arguments) -> {
          receiver.accept((M) arguments[0]);
          return null;
        });
  }

  User user(String name) {
    return users.computeIfAbsent(name, User::new);
  }

  /** It goes to the present run, or now and then to the one before. */
  void deliver(ClerkMessage message) {
    if (!isClerkRunning()) {
      replaceClerk();
    }
    runs.get(runs.size() - (runs.size() > 1 && agenda.strikes() ? 2 : 1)).send(message);
  }

  boolean isClerkRunning() {
    return !runs.isEmpty() && runs.getLast().isAlive();
  }

  void killClerk() {
    runs.forEach(Run::die);
  }

  void replaceClerk() {
    runs.add(new Run(this, runs.size()));
  }

  void afterAStepOf(Run run) {
    if (agenda.strikes()) {
      run.callIdle(); // W352.
    }
    if (agenda.random.nextDouble() < replacements) {
      if (agenda.random.nextBoolean()) {
        run.die();
      }
      if (run == runs.getLast()) {
        replaceClerk();
      }
    }
  }

  boolean store(Run run, Note next, boolean withReminder) {
    if (run != runs.getLast()) {
      return false;
    }
    saves++;
    note = next;
    hasReminder = withReminder;
    return true;
  }

  void run(Duration time) {
    agenda.run(time, () -> {});
  }

  void checkThatAllUnfinishedWorkIsNoted() {
    assertThat(hasReminder || note.unfinished().isEmpty()).as("a note has its reminder").isTrue();
    users.forEach(
        (name, user) -> {
          Stays stays = user.replicas.chosen();
          if (!note.unfinished().containsKey(name)
              && (user.spread < stays.version() || !user.listed.equals(stays.open().keySet()))) {
            throw new AssertionError(
                "%s is not in the note, has %s at %d, is listed in %s, and is spread up to %d"
                    .formatted(
                        name, stays.open().keySet(), stays.version(), user.listed, user.spread));
          }
        });
  }

  Office officeOf(Run run) {
    return new Office() {
      private long writes = (long) run.number << 32;

      @Override
      public CompletableFuture<RecordPromise<Stays>> promise(String user) {
        return user(user).replicas.promise();
      }

      @Override
      public CompletableFuture<Boolean> spread(List<Revision> revisions) {
        User user = user(revisions.getFirst().user());
        revisions.forEach(user::checkTold);
        var done = new CompletableFuture<Boolean>();
        agenda.later(
            () -> {
              boolean holds = takesSpreads && run.isAlive() && !agenda.strikes();
              if (holds) {
                user.spread = Math.max(user.spread, revisions.getLast().version());
              }
              done.complete(holds);
            });
        return done;
      }

      @Override
      public SharedSet<String> membersOf(String room) {
        return stub(
            SharedSet.class,
            (method, arguments) -> {
              boolean isMember = method.equals("addAll");
              var names = isMember ? (Collection<?>) arguments[0] : List.of(arguments[0]);
              long order = ++writes;
              listWrites++;
              return write(
                  () -> names.forEach(it -> user((String) it).list(room, isMember, order)));
            });
      }

      @Override
      public SharedSet<Revision> sparesOf(String name) {
        Set<Revision> spares = user(name).spares;
        return stub(
            SharedSet.class,
            (method, arguments) ->
                switch (method) {
                  case "addAll" ->
                      write(
                          () ->
                              ((Collection<?>) arguments[0])
                                  .forEach(it -> spares.add((Revision) it)));
                  case "clear" -> write(spares::clear);
                  default ->
                      CompletableFuture.completedFuture(
                          new Agreed<>(
                              reachesSpares ? Set.copyOf(spares) : Set.of(), reachesSpares));
                });
      }

      @Override
      public boolean awaitsSpares(String user) {
        return !areSparesReplayed && user(user).replicas.haveLostDisks();
      }

      @Override
      public boolean reachesThreeDisks() {
        return true;
      }

      @Override
      public int members() {
        return members;
      }

      @Override
      public long nanoTime() {
        return agenda.now();
      }
    };
  }

  /** One whose outcome is unknown may take effect at any time, or never. */
  private Write write(Runnable effect) {
    var outcome = new CompletableFuture<WriteOutcome>();
    if (takesLists && !agenda.strikes()) {
      agenda.later(
          () -> {
            effect.run();
            writtenAt = Math.max(writtenAt, agenda.now()) + betweenWrites.toNanos();
            agenda.after(
                forEachWrite.plusNanos(writtenAt - agenda.now()),
                () -> agenda.later(() -> outcome.complete(new WriteOutcome.Acknowledged())));
          });
    } else {
      if (takesLists) {
        agenda.send(effect);
      }
      agenda.later(() -> outcome.complete(new WriteOutcome.Unknown("It is late")));
    }
    return new StagedWrite(outcome);
  }
}
