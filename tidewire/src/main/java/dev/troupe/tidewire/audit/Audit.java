package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Audits the ledgers of a run. Large ones are first sorted into parts that fit in memory. */
public final class Audit {
  private static final int PART_BYTES = 16 << 20;
  private static final int MAX_PARTS = 500;
  private static final int BUFFER_BYTES = 1 << 16;

  private final World world;
  private final Circumstances circumstances;
  private final Hosting hosting;
  private final Explanations explanations;
  private final Findings findings = new Findings();

  private Audit(World world, Circumstances circumstances) {
    this.world = world;
    this.circumstances = circumstances;
    this.hosting = new Hosting(world);
    this.explanations = new Explanations(world, circumstances);
  }

  /** What {@code ledgers} show. */
  public static Findings of(World world, Circumstances circumstances, List<Path> ledgers)
      throws IOException {
    return of(world, circumstances, ledgers, PART_BYTES);
  }

  static Findings of(World world, Circumstances circumstances, List<Path> ledgers, int partBytes)
      throws IOException {
    long bytes = 0;
    for (Path ledger : ledgers) {
      bytes += Files.size(ledger);
    }
    Audit audit = new Audit(world, circumstances);
    int parts = Math.clamp(Math.ceilDiv(bytes, partBytes), 1, MAX_PARTS);
    if (parts == 1) {
      audit.check(ledgers, 0, 1);
    } else {
      audit.checkInParts(ledgers, parts);
    }
    audit.demandProgress();
    return audit.findings;
  }

  private void checkInParts(List<Path> ledgers, int parts) throws IOException {
    Path folder =
        Files.createTempDirectory(ledgers.getFirst().toAbsolutePath().getParent(), "audit");
    List<Path> files =
        IntStream.range(0, parts).mapToObj(part -> folder.resolve("" + part)).toList();
    List<LedgerWriter> writers = new ArrayList<>();
    try {
      for (Path file : files) {
        writers.add(new LedgerWriter(file, BUFFER_BYTES));
      }
      ledgers.parallelStream()
          .forEach(
              path ->
                  LedgerReader.read(path, entry -> writers.get(entry.key() % parts).accept(entry)));
      writers.forEach(LedgerWriter::flush);
      IntStream.range(0, parts)
          .parallel()
          .forEach(part -> check(List.of(files.get(part)), part, parts));
    } finally {
      for (int part = 0; part < writers.size(); part++) {
        writers.get(part).close();
        Files.delete(files.get(part));
      }
      Files.delete(folder);
    }
  }

  private void check(List<Path> files, int part, int parts) {
    Int2ObjectMap<History> histories = new Int2ObjectOpenHashMap<>();
    for (Path file : files) {
      LedgerReader.read(
          file, entry -> histories.computeIfAbsent(entry.key(), _ -> new History()).add(entry));
    }
    for (int room = part; room < world.roomsEver(); room += parts) {
      checkRoom(room, histories.computeIfAbsent(room, _ -> new History()));
    }
    for (History history : histories.values()) {
      new NameAudit(circumstances.skewMicros(), findings).check(history.holds);
      new ProbeAudit(world.workload(), circumstances, findings).check(history.probes);
    }
  }

  private void checkRoom(int room, History history) {
    AcceptedPosts accepted =
        new AcceptedPosts(
            history.posts.stream().filter(post -> post.answer() == Answer.ACCEPTED).toList());
    var members = new MembershipAudit(world, hosting, circumstances, findings, room, history);
    new PostAudit(explanations, members, findings).check(history, accepted);
    new DeliveryAudit(circumstances.skewMicros(), explanations, findings).check(history, accepted);
    members.check();
    new FaultTimes(world, hosting, circumstances.skewMicros(), explanations, findings)
        .measure(room, history);
  }

  /** A system that refuses everything loses nothing, but must not pass. */
  private void demandProgress() {
    demand(true, Findings.Count.ACCEPTED, "No post was accepted");
    demand(
        world.workload().membershipChurn() >= 1,
        Findings.Count.CHANGES,
        "No join or leave was acknowledged");
    demand(
        !world.workload().events(Event.NameRace.class).isEmpty(),
        Findings.Count.HOLDS,
        "Nobody won a name");
  }

  private void demand(boolean expected, Findings.Count count, String otherwise) {
    if (expected && findings.count(count) == 0) {
      findings.violation(otherwise, "in the whole run");
    }
  }
}
