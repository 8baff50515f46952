package dev.troupe.names.keeping;

import dev.troupe.names.lock.Holder;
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

/**
 * Uses the ledger from within the protocol, and writes new names to it in batches.
 *
 * <p>An add may wait unseen on a node that is out of reach, and would then outlive a removal. So a
 * name's absence is believed only in a {@linkplain #isCalm calm} cluster, a name that may have been
 * added is not added again until then, and a removal is certain only if it took away a row that it
 * had seen, or the cluster is calm.
 */
final class Bookkeeper {
  private static final int WRITES_AT_ONCE = 32;
  private static final int NAMES_PER_WRITE = 512;
  private static final long LATER = Duration.ofSeconds(5).toNanos();

  /** Connected replicas converge within 3 s. */
  private static final long TO_CALM_DOWN = Duration.ofSeconds(4).toNanos();

  private static final int CHECKS_AT_ONCE = 64;

  private record Postponed(Ward ward, long due) {}

  private final Site site;
  private final Holder holder;
  private final Ledger ledger;
  private final SequencedMap<Integer, List<Ward>> unsaved = new LinkedHashMap<>();
  private final ArrayDeque<Postponed> postponed = new ArrayDeque<>();
  private final ArrayDeque<Ward> unchecked = new ArrayDeque<>();
  private int writing;
  private int checking;
  private long calmFrom;

  Bookkeeper(Site site, Holder holder, Ledger ledger) {
    this.site = site;
    this.holder = holder;
    this.ledger = ledger;
  }

  /** Whether every member has been in touch for so long that no add is still on its way. */
  boolean isCalm() {
    return site.now() >= calmFrom;
  }

  /** Saves a name that may have been added before. */
  void saveIfMissing(Ward ward) {
    unchecked.add(ward);
    check();
  }

  /** Saves a name that is new. */
  void save(Ward ward) {
    unsaved.computeIfAbsent(shardOf(ward.name()), _ -> new ArrayList<>()).add(ward);
    write();
  }

  /** For a name that is most likely saved already, which is no reason to slow a recovery. */
  void saveLater(Ward ward) {
    postponed.add(new Postponed(ward, site.now() + LATER));
  }

  /** Removes a name as well as can be, for a stop that nobody waits to have confirmed. */
  void remove(String name, Runnable then) {
    await(ledger.remove(shardOf(name), name), _ -> then.run());
  }

  /** Removes a name, and tells whether it is certain to stay away. */
  void erase(String name, Consumer<Boolean> then) {
    boolean calm = isCalm();
    contains(
        name,
        before ->
            await(
                ledger.remove(shardOf(name), name),
                removed -> {
                  if (removed.isPresent() && (before.orElse(false) || (calm && isCalm()))) {
                    contains(name, after -> then.accept(!after.orElse(true)));
                  } else {
                    then.accept(false);
                  }
                }));
  }

  /** Like {@link #list}, this gives nothing if the ledger cannot be read. */
  void contains(String name, Consumer<Optional<Boolean>> then) {
    await(ledger.contains(shardOf(name), name), then);
  }

  void list(int shard, Consumer<Optional<List<String>>> then) {
    await(ledger.list(shard), then);
  }

  /** A stream that has just opened may be bringing adds. */
  void onPeerUp() {
    calmFrom = site.now() + TO_CALM_DOWN;
  }

  void tick() {
    long now = site.now();
    if (site.hasView()
        && !site.view().members().values().stream().allMatch(it -> holder.isResponsive(it.id()))) {
      calmFrom = now + TO_CALM_DOWN;
    }
    while (isCalm() && !postponed.isEmpty() && postponed.getFirst().due() <= now) {
      postponed.remove().ward().ensureSaved();
    }
  }

  private void check() {
    while (checking < CHECKS_AT_ONCE && !unchecked.isEmpty()) {
      Ward ward = unchecked.remove();
      boolean calm = isCalm();
      checking++;
      contains(
          ward.name(),
          present -> {
            checking--;
            if (calm && !present.orElse(true)) {
              ward.add();
            } else {
              ward.onSaved(present.orElse(false));
            }
            check();
          });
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
