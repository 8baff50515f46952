package dev.troupe.names.keeping;

import dev.troupe.names.directory.Directory;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.lock.Fencing;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Uses the ledger from within the protocol, and writes starts to it in batches.
 *
 * <p>A stamp is used only if the name was held from before it was drawn until after, so the stamps
 * of one name rise from holder to holder.
 */
final class LedgerClient {
  private static final int WRITES_AT_ONCE = 32;
  private static final int NAMES_PER_WRITE = 512;
  private static final long BEFORE_READING_AGAIN = Duration.ofMillis(1500).toNanos();
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

  /** The stamps of a name's newest start and stop, each 0 if there is none. */
  record History(long started, long stopped) {
    boolean isKept() {
      return started > stopped;
    }
  }

  /** Starts of one shard. None was given before the one with the number {@code first}. */
  private record Starts(long first, List<ActivationRecord> activations) {}

  final OwedRemovals owed;
  final ForgottenStarts forgotten;

  private final NamesRpc rpc;
  private final Directory directory;
  private final EntityLedger ledger;
  private final SequencedMap<Integer, Starts> unsaved = new LinkedHashMap<>();

  /** For each write that is under way, the {@link Starts#first} of its starts. */
  private final List<Long> writing = new ArrayList<>();

  /** How many starts it has been given. */
  private long starts;

  LedgerClient(NamesRpc rpc, Directory directory, EntityLedger ledger) {
    this.rpc = rpc;
    this.directory = directory;
    this.ledger = ledger;
    owed = new OwedRemovals(rpc, this::readAndRemove);
    forgotten = new ForgottenStarts(rpc, owed, ledger);
  }

  /** Runs {@code then} once every start that it has been given so far has had an outcome. */
  void afterStarts(Runnable then) {
    afterStartsBefore(starts, then);
  }

  private void afterStartsBefore(long number, Runnable then) {
    if (writing.stream().anyMatch(first -> first < number)
        || unsaved.values().stream().anyMatch(waiting -> waiting.first() < number)) {
      rpc.after(BETWEEN_LOOKS, () -> afterStartsBefore(number, then));
    } else {
      then.run();
    }
  }

  /** Writes a start, and tells the activation. */
  void save(ActivationRecord activation) {
    long number = starts++;
    unsaved
        .computeIfAbsent(shardOf(activation.name()), _ -> new Starts(number, new ArrayList<>()))
        .activations()
        .add(activation);
    write();
  }

  /**
   * Writes a stop, and tells whether it is on disk, where it outweighs every earlier start. {@code
   * onStamped} runs when the write no longer needs the name to be held.
   */
  void erase(Resident resident, Runnable onStamped, Consumer<Boolean> then) {
    String name = resident.name();
    stamp(
        resident,
        stamp -> {
          if (stamp.isEmpty() || !directory.holds(resident)) {
            then.accept(false);
            return;
          }
          await(
              ledger.addStop(shardOf(name), name, stamp.getAsLong()).thenApply(_ -> true),
              done -> {
                done.ifPresent(_ -> removeStartsBefore(name, stamp.getAsLong()));
                then.accept(done.isPresent());
              });
          onStamped.run();
        });
  }

  /**
   * Removes a name's starts, for an end that nobody waits to have confirmed. When {@code then}
   * runs, they are gone or {@link #owed}.
   *
   * @param own the stamp of a start that may still be on its way, or 0
   * @param isEnded must hold once the starts have been read, or one of them may be a successor's
   */
  void remove(Resident resident, long own, BooleanSupplier isEnded, Runnable then) {
    String name = resident.name();
    LongConsumer owe =
        upTo -> {
          owed.add(name, upTo);
          then.run();
        };
    await(
        ledger.starts(shardOf(name), name),
        found -> {
          if (!isEnded.getAsBoolean()) {
            owe.accept(own);
          } else if (found.isEmpty()) {
            stamp(resident, now -> owe.accept(isEnded.getAsBoolean() ? now.orElse(own) : own));
          } else {
            long newest = found.get().stream().reduce(own, Math::max);
            removeUpTo(
                name,
                newest,
                found.get(),
                isRemoved -> {
                  if (isRemoved) {
                    then.run();
                  } else {
                    owe.accept(newest);
                  }
                });
          }
        });
  }

  /**
   * After {@link #remove}, tells whether the starts are gone from the disks while the process's
   * signals can still wait for that. A start that is being written is owed once it has arrived.
   */
  void afterRemoval(ActivationRecord ended, Consumer<Boolean> then) {
    afterRemoval(ended, Duration.ZERO, then);
  }

  private void afterRemoval(ActivationRecord ended, Duration waited, Consumer<Boolean> then) {
    if (!ended.hasOpenWrites() && !owed.has(ended.name())) {
      then.accept(true);
    } else if (waited.compareTo(ProcessTiming.AFTER_THE_END) > 0) {
      then.accept(false);
    } else {
      Duration pause = waited.dividedBy(4).plusMillis(1);
      rpc.after(pause, () -> afterRemoval(ended, waited.plus(pause), then));
    }
  }

  private void readAndRemove(String name, long upTo, Consumer<Boolean> then) {
    await(
        ledger.starts(shardOf(name), name),
        found ->
            found.ifPresentOrElse(
                stamps -> removeUpTo(name, upTo, stamps, then), () -> then.accept(false)));
  }

  /** The newest start is removed even if it was not found, since it may not have reached a home. */
  private void removeUpTo(String name, long newest, List<Long> found, Consumer<Boolean> then) {
    List<Long> stamps =
        Stream.concat(Stream.of(newest), found.stream())
            .filter(stamp -> stamp > 0 && stamp <= newest)
            .distinct()
            .toList();
    await(removeStarts(name, stamps).thenApply(_ -> true), done -> then.accept(done.isPresent()));
  }

  /** Tidies away the starts that a newer start or a stop has made void. */
  void removeStartsBefore(String name, long stamp) {
    await(
        ledger.starts(shardOf(name), name),
        found -> {
          var older = found.orElse(List.of()).stream().filter(start -> start < stamp).toList();
          await(removeStarts(name, older), _ -> {});
        });
  }

  /**
   * Like all reads, this gives nothing if the ledger cannot be read. A process may be down until it
   * ends, and one unanswered question takes 5 s. So a slow read is made once more, beside the
   * first. Each asks {@code away} for the members that it need not wait for.
   */
  void read(String name, Supplier<Set<String>> away, Consumer<Optional<History>> then) {
    var history = new CompletableFuture<Optional<History>>();
    var _ = history.thenAccept(found -> rpc.soon(() -> then.accept(found)));
    readOnce(name, away.get(), history::complete);
    rpc.afterAbout(
        BEFORE_READING_AGAIN,
        () -> {
          if (!history.isDone()) {
            readOnce(name, away.get(), found -> found.ifPresent(_ -> history.complete(found)));
          }
        });
  }

  private void readOnce(String name, Set<String> away, Consumer<Optional<History>> then) {
    int shard = shardOf(name);
    await(
        lastStart(shard, name).thenCombine(ledger.lastStop(shard, name, away), History::new), then);
  }

  /**
   * The same with two members {@code away} and no disk lost. The only copy in reach of a stop, or
   * of the removal of a start, may then lie with a stand-in. It tells only of a start that stands.
   */
  void readLastCopies(String name, Set<String> away, Consumer<Optional<History>> then) {
    int shard = shardOf(name);
    await(
        lastStart(shard, name)
            .thenCompose(
                started ->
                    ledger
                        .stillHasStart(shard, name, started)
                        .thenCombine(
                            ledger.lastStopAmongTheRest(shard, name, away),
                            (stands, stopped) -> new History(stands ? started : 0, stopped))),
        then);
  }

  /** The cheaper half of {@link #read}, for a process that is known not to have been stopped. */
  void readStart(String name, Consumer<Optional<History>> then) {
    await(lastStart(shardOf(name), name).thenApply(started -> new History(started, 0)), then);
  }

  /** The names that have a start, but for those whose removal is owed. */
  void list(int shard, Consumer<Optional<List<String>>> then) {
    await(
        ledger.list(shard),
        listed -> {
          if (listed.isEmpty() || listed.get().isEmpty()) {
            then.accept(listed);
          } else {
            owed.ofAllNodes(
                new NamesQuestion.ListEnded(shard, ""),
                ended -> then.accept(ended.map(it -> without(listed.get(), it))));
          }
        });
  }

  private static List<String> without(List<String> names, Set<String> ended) {
    return names.stream().filter(name -> !ended.contains(name)).toList();
  }

  private CompletionStage<Long> lastStart(int shard, String name) {
    return ledger.starts(shard, name).thenApply(stamps -> stamps.stream().reduce(0L, Math::max));
  }

  private CompletionStage<?> removeStarts(String name, List<Long> stamps) {
    return CompletableFuture.allOf(
        stamps.stream()
            .map(stamp -> ledger.removeStart(shardOf(name), name, stamp).toCompletableFuture())
            .toArray(CompletableFuture[]::new));
  }

  private void write() {
    while (writing.size() < WRITES_AT_ONCE && !unsaved.isEmpty()) {
      var next = unsaved.pollFirstEntry();
      long first = next.getValue().first();
      List<ActivationRecord> activations = next.getValue().activations();
      if (activations.size() > NAMES_PER_WRITE) {
        var rest = new ArrayList<>(activations.subList(NAMES_PER_WRITE, activations.size()));
        unsaved.put(next.getKey(), new Starts(first, rest));
      }
      List<ActivationRecord> due = activations.stream().limit(NAMES_PER_WRITE).toList();
      due.stream().filter(activation -> !activation.isKept()).forEach(ActivationRecord::onNotSaved);
      List<ActivationRecord> batch = due.stream().filter(ActivationRecord::isKept).toList();
      if (!batch.isEmpty()) {
        writing.add(first);
        stamp(batch.getFirst(), stamp -> write(next.getKey(), new Starts(first, batch), stamp));
      }
    }
  }

  private void write(int shard, Starts batch, OptionalLong drawn) {
    List<ActivationRecord> activations = new ArrayList<>();
    for (ActivationRecord activation : batch.activations()) {
      if (drawn.isPresent() && activation.isKept() && directory.holds(activation)) {
        activation.onStamped(drawn.getAsLong());
        activations.add(activation);
      } else {
        activation.onNotSaved();
      }
    }
    if (activations.isEmpty()) {
      onWritten(batch);
      return;
    }
    long stamp = drawn.orElseThrow();
    await(
        ledger
            .addStarts(shard, activations.stream().map(ActivationRecord::name).toList(), stamp)
            .thenApply(_ -> true),
        done -> {
          activations.forEach(ActivationRecord::onWriteEnded);
          // A retry of this write may have come after the removal of one that has ended meanwhile.
          activations.stream()
              .filter(activation -> !activation.hasStamp(stamp))
              .forEach(ended -> owed.add(ended.name(), stamp));
          activations.forEach(
              done.isPresent()
                  ? activation -> activation.onSaved(stamp)
                  : ActivationRecord::onNotSaved);
          onWritten(batch);
        });
  }

  private void onWritten(Starts batch) {
    writing.remove(Long.valueOf(batch.first()));
    write();
  }

  /** A draw can fail at once, and so is reported in a later step. */
  private void stamp(Resident resident, Consumer<OptionalLong> then) {
    Fencing.draw(rpc, resident.hold(), stamp -> rpc.soon(() -> then.accept(stamp)));
  }

  private <T> void await(CompletionStage<T> stage, Consumer<Optional<T>> then) {
    stage.whenComplete((value, _) -> rpc.soon(() -> then.accept(Optional.ofNullable(value))));
  }

  private int shardOf(String name) {
    return rpc.view().shardOf(name);
  }
}
