package dev.troupe.names.keeping;

import dev.troupe.names.site.Site;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/** Uses the ledger from within the protocol, and writes new names to it in batches. */
final class Bookkeeper {
  private static final int WRITES_AT_ONCE = 32;
  private static final int NAMES_PER_WRITE = 512;
  private static final long LATER = Duration.ofSeconds(5).toNanos();

  private record Postponed(Ward ward, long due) {}

  private final Site site;
  private final Ledger ledger;
  private final SequencedMap<Integer, List<Ward>> unsaved = new LinkedHashMap<>();
  private final ArrayDeque<Postponed> postponed = new ArrayDeque<>();
  private int writing;

  Bookkeeper(Site site, Ledger ledger) {
    this.site = site;
    this.ledger = ledger;
  }

  void save(Ward ward) {
    unsaved.computeIfAbsent(shardOf(ward.name()), _ -> new ArrayList<>()).add(ward);
    write();
  }

  /** For a name that is most likely saved already, which is no reason to slow a recovery. */
  void saveLater(Ward ward) {
    postponed.add(new Postponed(ward, site.now() + LATER));
  }

  void remove(String name, Consumer<Boolean> then) {
    await(
        ledger.remove(shardOf(name), name).thenApply(_ -> true),
        done -> then.accept(done.isPresent()));
  }

  /** Like {@link #list}, this gives nothing if the ledger cannot be read. */
  void contains(String name, Consumer<Optional<Boolean>> then) {
    await(ledger.contains(shardOf(name), name), then);
  }

  void list(int shard, Consumer<Optional<List<String>>> then) {
    await(ledger.list(shard), then);
  }

  void tick() {
    long now = site.now();
    while (!postponed.isEmpty() && postponed.getFirst().due() <= now) {
      postponed.remove().ward().saveUnlessSaved();
    }
  }

  private void write() {
    while (writing < WRITES_AT_ONCE && !unsaved.isEmpty()) {
      var next = unsaved.pollFirstEntry();
      List<Ward> wards = next.getValue();
      if (wards.size() > NAMES_PER_WRITE) {
        unsaved.put(next.getKey(), new ArrayList<>(wards.subList(NAMES_PER_WRITE, wards.size())));
      }
      write(next.getKey(), wards.stream().limit(NAMES_PER_WRITE).filter(Ward::isKept).toList());
    }
  }

  private void write(int shard, List<Ward> wards) {
    if (wards.isEmpty()) {
      return;
    }
    writing++;
    await(
        ledger.add(shard, wards.stream().map(Ward::name).toList()).thenApply(_ -> true),
        done -> {
          writing--;
          wards.forEach(ward -> ward.onSaved(done.isPresent()));
          write();
        });
  }

  private <T> void await(CompletionStage<T> stage, Consumer<Optional<T>> then) {
    stage.whenComplete((value, _) -> site.soon(() -> then.accept(Optional.ofNullable(value))));
  }

  private int shardOf(String name) {
    return site.view().shardOf(name);
  }
}
