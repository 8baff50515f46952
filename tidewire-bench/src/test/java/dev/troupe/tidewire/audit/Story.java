package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.report.Report;
import dev.troupe.tidewire.report.Result;
import dev.troupe.tidewire.witness.Backup;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Slots;
import dev.troupe.tidewire.witness.Tally;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A run told by hand. Room 0, on node 0, has user 0 as its one member. The story is that of this
 * user's first client, which is on node 0 unless the story moves it.
 */
final class Story {
  record Posted(Position position, String text, long tag) {}

  /** What the whole check makes of the story. */
  record Verdict(Findings findings, Breaks.Totals breaks) {
    long lost() {
      return findings.count(Count.LOST) + breaks.lost();
    }

    long missed() {
      return lost() + findings.count(Count.SIGNALLED) + findings.count(Count.UNPROMISED);
    }

    List<String> complaints() {
      List<String> complaints = new ArrayList<>(findings.violations());
      complaints.addAll(breaks.examples());
      return complaints;
    }
  }

  final World world;
  final List<Entry> ledger = new ArrayList<>();

  /** What room 0 has stored. */
  final List<Posted> history = new ArrayList<>();

  Witness witness;
  Tally client;

  /** The position of the room's newest post. */
  Position head = new Position(77, 1000);

  long skew;
  boolean aboveCapacity;
  Map<Integer, Double> yieldedAt = Map.of();
  Map<Integer, Set<Integer>> fullSeconds = Map.of();

  /** The nodes whose ledgers the audit has. */
  Set<Integer> recorded = Set.of(0, 1, 2);

  private final String workload;
  private final List<Tally> others = new ArrayList<>();
  private final List<Result> samples = new ArrayList<>();
  private long now = -1_000_000;

  Story(String events) {
    this(events, 1, false);
  }

  Story(String events, int devices, boolean separateClocks) {
    this(events, devices, separateClocks, 0, false);
  }

  private Story(
      String events, int devices, boolean separateClocks, int membershipChurn, boolean isDurable) {
    String json =
        """
        {'seed': 1, 'nodes': 3, 'users_per_node': 1, 'rooms_per_node': 1, 'sessions_per_user': [%d, %d],
         'remote_member_share': 0, 'membership_churn_per_node_s': %d, 'durable_posts': %b,
         'duration_s': 100, 'events': [%s]}
        """;
    workload =
        json.formatted(devices, devices, membershipChurn, isDurable, events).replace('\'', '"');
    world = new World(WorkloadFile.of(workload).workload());
    witness = new Witness(world, 0, separateClocks, () -> now, ledger::add);
    client = signIn(witness, 0, 0);
    for (int user = 0; user < 3; user++) {
      Witness there = user == 0 ? witness : new Witness(world, user, false, () -> now, ledger::add);
      for (int device = user == 0 ? 1 : 0; device < devices; device++) {
        others.add(signIn(there, user, device));
      }
    }
    now = 0;
  }

  /** One whose workload has users leave and join. */
  static Story withMembershipChurn(String events) {
    return new Story(events, 1, false, 1, false);
  }

  static Story withDurablePosts(String events) {
    return new Story(events, 1, false, 0, true);
  }

  static Story withDurablePostsAndMembershipChurn(String events) {
    return new Story(events, 1, false, 1, true);
  }

  /** User 0's second client, if it has two. */
  Tally secondClient() {
    return others.getFirst();
  }

  long now() {
    return now;
  }

  void at(double seconds) {
    now = Math.round(seconds * 1e6);
  }

  /** The client begins another session on the same node, and is told its room. */
  void reconnect() {
    Tally next = new Tally(witness, 0, 0, false);
    client.handOverTo(next);
    client = next;
    client.signedIn(new int[] {0});
  }

  /** The client has been on node 1 from the start, and so apart from its room. */
  void beginOnNode1() {
    ledger.removeIf(entry -> entry instanceof Entry.Stretch stretch && stretch.user() == 0);
    witness = new Witness(world, 1, false, () -> now, ledger::add);
    client = signIn(witness, 0, 0);
  }

  /** The client's node is lost now. It signs in on node 1 with what a backup has kept. */
  void moveAt(double signsIn) {
    List<long[]> saved = new ArrayList<>();
    witness.backUpTo(
        new Backup() {
          @Override
          public void save(Tally tally, long[] slots, int slot) {
            saved.add(Arrays.copyOfRange(slots, slot, slot + Slots.WIDTH));
          }

          @Override
          public void remove(Tally tally, int room, @Nullable Position last) {}
        });
    client.backUp();
    witness = new Witness(world, 1, false, () -> now, ledger::add);
    client = new Tally(witness, 0, 0, false);
    client.restore(saved.getFirst(), Map.of(), now);
    at(signsIn);
    client.signingIn();
    client.signedIn(new int[] {0});
  }

  /** The client is told that it has caught up, at the room's newest post. */
  void live() {
    client.live(0, head);
  }

  /** The room loses its posts, and begins again. */
  void newEpoch() {
    head = new Position(head.epoch() + 1, 0);
  }

  /** A post that the room accepts, a hundredth of a second later. */
  Posted post() {
    return post(Answer.ACCEPTED, Setback.NONE);
  }

  /** A post that never gets through, since each attempt has this answer. */
  Posted fail(Answer answer, Cause cause) {
    return post(answer, new Setback(true, !answer.isRefusal(), answer, cause));
  }

  Posted post(Answer answer, Setback setback) {
    now += 10_000;
    Position position = new Position(head.epoch(), head.offset() + 1);
    head = answer == Answer.ACCEPTED ? position : head;
    Position told = answer == Answer.ACCEPTED ? position : new Position(0, 0);
    ledger.add(
        new Entry.Post(
            0, 0, client.seat(), 0, now, now, answer, setback, told.epoch(), told.offset()));
    String text = "text " + position;
    var post = new Posted(position, text, witness.stamp(now, client, 0, "ada", text));
    if (answer == Answer.ACCEPTED) {
      history.add(post);
    }
    return post;
  }

  /** The room publishes a post, and tells no poster of its position. */
  Posted publishUnconfirmed(Posted post) {
    head = new Position(head.epoch(), head.offset() + 1);
    history.add(new Posted(head, post.text, post.tag));
    return history.getLast();
  }

  /** The room's history is read back, as it is now. */
  void readBack() {
    List<Entry.StoredPost> posts = new ArrayList<>();
    for (Posted it : history) {
      long due = witness.due(it.tag);
      boolean intact = witness.isStampOf(it.tag, due, 0, "ada", it.text);
      posts.add(
          new Entry.StoredPost(it.position.epoch(), it.position.offset(), 0, due, it.tag, intact));
    }
    ledger.add(new Entry.Stored(0, posts));
  }

  /** As in a run: the room is read back if the first audit asks for it. */
  Verdict tracedVerdict(Path folder) throws IOException {
    if (verdict(folder).findings().traces().roomsToRead().contains(0)) {
      readBack();
    }
    return verdict(folder);
  }

  /** A join or a leave of room 0, which is answered a tenth of a second later, if ever. */
  void change(boolean join, Answer answer) {
    long asked = now;
    ledger.add(new Entry.Change(0, 0, join, asked, asked, Answer.NONE));
    now += 100_000;
    if (answer != Answer.NONE) {
      ledger.add(new Entry.Change(0, 0, join, asked, now, answer));
    }
  }

  void deliver(Posted... posts) {
    for (Posted post : posts) {
      deliverTo(client, post);
    }
  }

  void deliverTo(Tally receiver, Posted post) {
    receiver.said(0, post.position, "ada", post.text, post.tag);
  }

  /** Ends one of the node's seconds, with all latencies since the last. */
  void sample(int second, double busyShare, int overflows) {
    Latencies.Drained drained = witness.latencies().drain();
    samples.add(
        new Result.Sample(
            second,
            Result.Sample.encode(drained.series()),
            Result.Sample.encode(drained.hotRooms()),
            witness.drainUntimed(),
            witness.drainReplayed(),
            0,
            0,
            0,
            overflows,
            new Result.Usage(4 * busyShare, busyShare, 100, 50),
            witness.breaks().totals(),
            new Result.StateTotals(0, 0, 0)));
  }

  /** Audits in several parts and passes, as for a large run. */
  Verdict verdict(Path folder) throws IOException {
    Path file = Files.createTempFile(folder, "story", "");
    writeLedger(file);
    var circumstances =
        new Circumstances(
            skew,
            recorded,
            world.workload().survivors(),
            aboveCapacity,
            Set.of(),
            yieldedAt,
            fullSeconds);
    return new Verdict(
        Audit.of(world, circumstances, List.of(file), 50, 100), witness.breaks().totals());
  }

  /** The report, from result files as the nodes would have written them. */
  Report report(Path folder) throws IOException {
    sample(99, 0, 0);
    for (int node = 0; node < 3; node++) {
      List<Result> lines =
          new ArrayList<>(List.of(new Result.Started(node, workload, skew > 0, false)));
      lines.addAll(node == 0 ? samples : List.of());
      lines.add(new Result.Finished(3, 3000, 7 << 20, List.of()));
      Files.write(
          folder.resolve(node + Result.SUFFIX), lines.stream().map(Result::toLine).toList());
      Files.createFile(folder.resolve(node + Result.LEDGER_SUFFIX));
    }
    writeLedger(folder.resolve(0 + Result.LEDGER_SUFFIX));
    return Report.of(List.of(folder), Duration.ofMillis(skew / 1000));
  }

  private Tally signIn(Witness there, int user, int device) {
    Tally tally = new Tally(there, user, device, false);
    tally.signingIn();
    tally.signedIn(new int[] {user});
    tally.live(user, head);
    return tally;
  }

  private void writeLedger(Path file) throws IOException {
    at(100);
    client.finish();
    others.forEach(Tally::finish);
    try (LedgerWriter writer = new LedgerWriter(file, 1 << 10)) {
      ledger.forEach(writer);
    }
  }
}
