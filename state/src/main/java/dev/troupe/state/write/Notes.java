package dev.troupe.state.write;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Bytes;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.author.Author;
import dev.troupe.state.author.NoteLog;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.read.ReadCoordinator;
import dev.troupe.state.read.Scan;
import dev.troupe.state.write.Attempt.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets an entity's run know what its earlier runs wrote beyond a cut. A fence overrules a write
 * unseen, which is right only for equal bytes. Of a record, only the application can tell which
 * others it equals, and which of its fields must be kept.
 *
 * <p><b>Invariant: an entity's delta of records is sent only once its {@link Note} is saved, and
 * that stays until all homes have the delta or a later one in its place.</b> A home catches up from
 * another, so any one home and the notes together show all that the entity has written. Notes are
 * only ever looked at: no delta is sent from one.
 */
public final class Notes {
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(5);

  private final Host<?> host;
  private final StatePeers peers;
  private final ReadCoordinator reader;
  private final OnDemandTimer nextSweep;

  /** By {@link Author#hold}, for the entities that have written lately or still have notes. */
  private final Map<Object, Open> open = new LinkedHashMap<>();

  private volatile @Nullable Function<Author, NoteLog> logs;

  /** It notes nothing until it has {@linkplain #keepIn a place for that}. */
  public Notes(Host<?> host, StatePeers peers, ReadCoordinator reader) {
    this.host = host;
    this.peers = peers;
    this.reader = reader;
    nextSweep = new OnDemandTimer(host, BETWEEN_SWEEPS, this::sweep);
  }

  /** On any thread, before the first write. */
  public void keepIn(Function<Author, NoteLog> logs) {
    this.logs = logs;
  }

  /** Sets {@link Attempt#noted}, and runs {@code then} unless the attempt is finished first. */
  void load(Attempt attempt, Runnable then) {
    if (openFor(attempt) instanceof Open notes) {
      notes.whenReady(
          attempt,
          () -> {
            attempt.noted = notes.of(attempt.mutation.key());
            then.run();
          });
    } else {
      then.run();
    }
  }

  /** The same once there is room for a note, which {@code then} must {@link #save} at once. */
  void awaitRoom(Attempt attempt, Runnable then) {
    if (openFor(attempt) instanceof Open notes) {
      notes.whenReady(attempt, then);
    } else {
      then.run();
    }
  }

  /** Whether the deltas of an attempt need notes. */
  boolean areDueFor(Attempt attempt) {
    return attempt.author != null && attempt.mutation.isOfRecords() && logs != null;
  }

  /** Runs {@code send} once the note is saved, unless the attempt is finished first. */
  void save(Attempt attempt, Note note, Runnable send) {
    Open notes = requireNonNull(openFor(attempt));
    if (!notes.isLoaded) { // The log has failed since this attempt began.
      notes.whenReady(attempt, () -> save(attempt, note, send));
      return;
    }
    long view = peers.view().number();
    notes.book.add(note, view);
    Runnable saved =
        () -> {
          if (!notes.author.holdsName()) {
            attempt.supersede();
          } else if (peers.view().number() != view) {
            save(attempt, note, send);
          } else {
            notes.deliveries++;
            attempt.onDelivered = isRefused -> notes.onDelivered(note, isRefused);
            send.run();
          }
        };
    notes.unsaved.add(new Step(attempt, saved));
    notes.save();
  }

  private @Nullable Open openFor(Attempt attempt) {
    if (!areDueFor(attempt)) {
      return null;
    }
    Author author = requireNonNull(attempt.author);
    nextSweep.set();
    Open notes = open.computeIfAbsent(author.hold(), _ -> new Open(author));
    notes.isIdle = false;
    return notes;
  }

  private void sweep() {
    List.copyOf(open.values()).forEach(Open::sweep);
    if (!open.isEmpty()) {
      nextSweep.set();
    }
  }

  private record Step(Attempt attempt, Runnable next) {}

  /** The notes of one entity, during one hold on its name. */
  private final class Open {
    final Author author;
    final NoteLog log;

    /** The keys about which the homes are being asked, and whether they must be asked again. */
    final Map<String, Boolean> asking = new LinkedHashMap<>(2);

    Notebook book = new Notebook();
    List<Step> unready = new ArrayList<>(1);
    List<Step> unsaved = new ArrayList<>(1);
    List<Step> saving = List.of();
    int deliveries;
    boolean isLoaded;
    boolean isLogBusy;
    boolean hasWithdrawn;
    boolean isIdle;

    Open(Author author) {
      this.author = author;
      log = requireNonNull(logs).apply(author);
      await(
          log.load().thenApply(Notebook::decode),
          loaded -> {
            book = loaded;
            isLoaded = true;
            book.keys().forEach(this::askHomes);
          });
    }

    Noted of(String key) {
      hasWithdrawn |= book.withdrawBefore(key, peers.view().horizon().passed());
      return new Noted(Stamp.of(author.name(), 0).entity(), book.of(key));
    }

    void whenReady(Attempt attempt, Runnable then) {
      if (isLoaded && book.hasRoomFor(attempt.mutation.key())) {
        attempt.stage = Stage.RUNNING;
        then.run();
      } else if (isLogBusy || deliveries > 0 || !asking.isEmpty()) {
        attempt.stage = Stage.AWAITING_NOTES;
        unready.add(new Step(attempt, then));
      } else {
        attempt.decline(
            Why.UNAVAILABLE,
            "'%s' has written %d bytes of records that a home of their keys still lacks. Try again when that is back or replaced"
                .formatted(author.name(), Notebook.MAX_BYTES));
      }
    }

    /** Notes that come while a save is in flight share the next. */
    void save() {
      if (!isLogBusy) {
        saving = unsaved;
        unsaved = new ArrayList<>(1);
        hasWithdrawn = false;
        await(
            log.save(book.encode()),
            _ -> {
              List<Step> saved = saving;
              saving = List.of();
              saved.forEach(step -> step.next.run());
            });
      }
    }

    void onDelivered(Note note, boolean isRefused) {
      deliveries--;
      hasWithdrawn |= isRefused && book.withdraw(note.key(), note::isOfTheDeltaOf);
      askHomes(note.key());
      resume();
    }

    /**
     * Withdrawals go with the next note. Only an entity that has stopped writing saves for them.
     */
    void sweep() {
      book.keys().forEach(this::askHomes);
      if (isIdle && !isLogBusy && deliveries == 0 && unready.isEmpty()) {
        if (hasWithdrawn) {
          save();
        } else if (book.isEmpty() || !author.holdsName()) {
          open.remove(author.hold(), this);
        }
      }
      isIdle = true;
    }

    private void askHomes(String key) {
      List<Note> asked = of(key).notes();
      int shard = peers.view().shardOf(key);
      List<Member> homes = peers.homesInReach(shard);
      if (asked.isEmpty() || homes.size() < peers.view().group(shard).homes().size()) {
        return;
      } else if (asking.put(key, asking.containsKey(key)) != null) {
        return;
      }
      var written = new Dots();
      var replaced = new Dots();
      for (Note note : asked) {
        written.addAll(note.written());
        replaced.addAll(note.replaced());
      }
      var answers = new ArrayList<QueryAnswer>();
      var noRows = new Scan(key, RemovalIntent.ROOT, Bytes.EMPTY, 1);
      for (Member home : homes) {
        noRows.check(
            reader,
            home.name(),
            replaced,
            written,
            answer -> {
              answers.add(answer);
              if (answers.size() == homes.size()) {
                onAnswers(key, asked, answers);
              }
            });
      }
    }

    private void onAnswers(String key, List<Note> asked, List<QueryAnswer> answers) {
      Set<Note> needless = new HashSet<>(asked);
      for (QueryAnswer answer : answers) {
        Dots unseen = Dots.decode(answer.unseen());
        Dots removed = Dots.decode(answer.removed());
        needless.removeIf(
            note ->
                !answer.caughtUp()
                    || !note.written().intersection(unseen).isEmpty()
                    || !removed.containsAll(note.replaced()));
      }
      hasWithdrawn |= book.withdraw(key, needless::contains);
      if (Boolean.TRUE.equals(asking.remove(key))) {
        askHomes(key);
      }
      resume();
    }

    private void resume() {
      List<Step> waiting = unready;
      unready = new ArrayList<>(0);
      for (Step step : waiting) {
        if (step.attempt.mayWrite()) {
          whenReady(step.attempt, step.next);
        }
      }
    }

    private <T> void await(CompletableFuture<T> call, Consumer<T> then) {
      isLogBusy = true;
      var _ =
          call.whenComplete(
              (result, failure) ->
                  host.execute(
                      () -> {
                        if (failure != null) {
                          fail(failure.getCause() == null ? failure : failure.getCause());
                          return;
                        }
                        then.accept(result);
                        isLogBusy = false;
                        if (!unsaved.isEmpty()) {
                          save();
                        }
                        resume();
                      }));
    }

    /** The next write loads them anew. */
    private void fail(Throwable failure) {
      open.remove(author.hold(), this);
      String detail =
          "'%s' could not read or save the notes of its writes: %s. Try again"
              .formatted(author.name(), failure.getMessage());
      List<List<Step>> all = List.of(saving, unsaved, unready);
      unready = new ArrayList<>(0);
      all.forEach(steps -> steps.forEach(step -> step.attempt.decline(Why.UNAVAILABLE, detail)));
    }
  }
}
