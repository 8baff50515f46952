package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.LossOnRecord;
import dev.troupe.tidewire.ledger.Entry.SlowSignIn;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Impact;
import dev.troupe.tidewire.workload.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Audits the ledgers of a run. It sorts them into parts that are small enough to decode, and reads
 * them once more for each share of the parts that fits in memory. It writes nothing.
 */
public final class Audit {
  private static final int PART_BYTES = 16 << 20;
  private static final int MAX_PARTS = 5000;
  private static final int HEAP_SHARE = 8;
  private static final long LONGEST_SIGN_IN_MICROS = 5_000_000;
  private static final int BUFFER_BYTES = 1 << 16;

  private final World world;
  private final Circumstances circumstances;
  private final Hosting hosting;
  private final Impact impact;
  private final Explanations explanations;
  private final MissingEntries missingEntries;
  private final Findings findings = new Findings();

  private Audit(World world, Circumstances circumstances) {
    this.world = world;
    this.circumstances = circumstances;
    this.hosting = new Hosting(world);
    this.impact = new Impact(world);
    this.explanations = new Explanations(world, circumstances);
    this.missingEntries = new MissingEntries(hosting, circumstances, world.workload().survivors());
  }

  /** What {@code ledgers} show. */
  public static Findings of(World world, Circumstances circumstances, List<Path> ledgers)
      throws IOException {
    return of(
        world, circumstances, ledgers, PART_BYTES, Runtime.getRuntime().maxMemory() / HEAP_SHARE);
  }

  static Findings of(
      World world, Circumstances circumstances, List<Path> ledgers, int partBytes, long passBytes)
      throws IOException {
    long bytes = 0;
    for (Path ledger : ledgers) {
      bytes += Files.size(ledger);
    }
    Audit audit = new Audit(world, circumstances);
    int parts = Math.clamp(Math.ceilDiv(bytes, partBytes), 1, MAX_PARTS);
    int passes = Math.clamp(Math.ceilDiv(bytes, passBytes), 1, parts);
    for (int pass = 0; pass < passes; pass++) {
      audit.checkParts(ledgers, parts * pass / passes, parts * (pass + 1) / passes, parts);
    }
    audit.demandProgress();
    return audit.findings;
  }

  private void checkParts(List<Path> ledgers, int first, int end, int parts) {
    List<Chunks> encoded = Stream.generate(Chunks::new).limit(end - first).toList();
    List<LedgerWriter> writers =
        encoded.stream().map(bytes -> new LedgerWriter(bytes, BUFFER_BYTES)).toList();
    Consumer<Entry> sort =
        entry -> {
          int part = entry.key() % parts;
          if (part >= first && part < end) {
            writers.get(part - first).accept(entry);
          }
        };
    ledgers.parallelStream().forEach(path -> LedgerReader.read(path, sort));
    writers.forEach(LedgerWriter::flush);
    IntStream.range(first, end)
        .parallel()
        .forEach(part -> check(decode(encoded.get(part - first)), part, parts));
  }

  private static Int2ObjectMap<History> decode(Chunks part) {
    Int2ObjectMap<History> histories = new Int2ObjectOpenHashMap<>();
    try {
      LedgerReader.read(
          part.read(),
          entry -> histories.computeIfAbsent(entry.key(), _ -> new History()).add(entry));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    histories.values().forEach(History::settle);
    return histories;
  }

  private void check(Int2ObjectMap<History> histories, int part, int parts) {
    for (int room = part; room < world.roomsEver(); room += parts) {
      checkRoom(room, histories.computeIfAbsent(room, _ -> new History()));
    }
    var presence =
        new PresenceAudit(
            world.workload(), circumstances.skewMicros(), circumstances.aboveCapacity(), findings);
    for (History history : histories.values()) {
      new NameAudit(circumstances.skewMicros(), findings).check(history.holds);
      new ProbeAudit(world.workload(), circumstances, findings).check(history.probes);
      history.slowSignIns.forEach(this::check);
      history.uncounted.forEach(presence::check);
      history.losses.forEach(this::check);
    }
  }

  private void checkRoom(int room, History history) {
    long skew = circumstances.skewMicros();
    var posts = new KnownPosts(history);
    boolean isDurable = world.workload().hasDurablePosts();
    if (isDurable && posts.beginnings().size() > 1) {
      findings.violation("A durable room began a new epoch", posts.beginnings());
    }
    var members =
        new MembershipAudit(world, hosting, circumstances, explanations, findings, room, history);
    var stored = new StoredAudit(room, history, findings);
    var deliveries = new DeliveryAudit(skew, isDurable, posts, stored, explanations, findings);
    var joins = new JoinAudit(skew, posts, explanations, findings);
    var signals = new SignalAudit(world, hosting, skew, posts, explanations, findings);
    new PostAudit(impact, explanations, members, stored, findings).check(history, posts);
    for (int user : members.users()) {
      Membership membership = members.membership(user);
      for (int device = 0; device < world.sessions(user) && members.hasFinished(user); device++) {
        List<Stretch> timeline = history.timeline(user, device);
        List<Fork> forks = history.forks(user, device);
        deliveries.check(timeline, forks, membership, members.recordedFrom(user, timeline));
        signals.check(timeline, forks);
        if (members.hasAllChanges(user)) {
          joins.check(timeline, 0, membership);
          forks.forEach(fork -> joins.check(fork.timeline(), fork.first(), membership));
        }
      }
    }
    history.lates.forEach(deliveries::check);
    signals.finish();
    members.check();
    if (isDurable) {
      stored.check(posts, missingEntries);
    }
  }

  /**
   * Nothing is promised before a room is live, so a system must not put that off. Overload is no
   * excuse: posts wait for slow sign-ins, which would make the run look overloaded.
   */
  private void check(SlowSignIn signIn) {
    if (signIn.to() - signIn.from() > LONGEST_SIGN_IN_MICROS
        && !explanations.anEventExplainsBacklog(signIn.seat(), signIn.from() / 1e6)
        && !explanations.anEventExplainsBacklog(
            signIn.seat(), (signIn.from() + LONGEST_SIGN_IN_MICROS) / 1e6)) {
      findings.violation("No event explains a sign-in of over 5 s", signIn);
    }
  }

  private void check(LossOnRecord loss) {
    if (!explanations.explainsALoss()) {
      findings.violation("A loss was recorded, though no group had lost three disks", loss);
    }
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
