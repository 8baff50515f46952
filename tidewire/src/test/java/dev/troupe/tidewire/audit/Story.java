package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Tally;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A run told by hand. Room 0 has user 0 as its one member, and that user has one session. */
final class Story {
  record Posted(long number, String text, long tag) {}

  /** What the whole check makes of the story. */
  record Verdict(Findings findings, Breaks.Totals breaks) {
    long lost() {
      return findings.count(Findings.Count.LOST) + breaks.lost();
    }

    List<String> complaints() {
      List<String> complaints = new ArrayList<>(findings.violations());
      complaints.addAll(breaks.examples());
      return complaints;
    }
  }

  final World world;
  final List<Entry> ledger = new ArrayList<>();
  final Witness witness;
  Tally session;
  private long now = -1_000_000;
  private long number = 1000;

  Story(String events) {
    String json =
        """
        {'seed': 1, 'nodes': 3, 'users_per_node': 1, 'rooms_per_node': 1, 'sessions_per_user': [1, 1],
         'remote_member_share': 0, 'duration_s': 100, 'events': [%s]}
        """;
    world = new World(WorkloadFile.of(json.formatted(events).replace('\'', '"')).workload());
    witness = new Witness(world, 0, false, () -> now, ledger::add);
    session = openSession();
    for (int other = 1; other < 3; other++) {
      ledger.add(
          new Entry.Stretch(
              other, other, new Entry.Seat(other, false), now, 0, 0, 0, Cause.FINISHED));
    }
    now = 0;
  }

  Tally openSession() {
    Tally opened = new Tally(witness, 0, false);
    opened.signedIn(new int[] {0});
    opened.live(0);
    return opened;
  }

  long now() {
    return now;
  }

  void at(double seconds) {
    now = Math.round(seconds * 1e6);
  }

  /** A post that the room accepts, a hundredth of a second later. */
  Posted post() {
    return post(Answer.ACCEPTED, Cause.NONE);
  }

  Posted post(Answer answer, Cause cause) {
    now += 10_000;
    String text = "text " + ++number;
    ledger.add(
        new Entry.Post(
            0,
            0,
            session.seat(),
            1,
            now,
            now,
            answer,
            cause,
            answer == Answer.ACCEPTED ? number : 0));
    return new Posted(number, text, witness.stamp(now, false, 0, "ada", text));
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
      session.said(0, post.number, "ada", post.text, post.tag);
    }
  }

  /** Audits in several parts, as for a large run. */
  Verdict verdict(Path folder) throws IOException {
    session.end(Cause.FINISHED, 100_000_000);
    Path file = Files.createTempFile(folder, "story", "");
    try (LedgerWriter writer = new LedgerWriter(file, 1 << 10)) {
      ledger.forEach(writer);
    }
    Circumstances circumstances =
        new Circumstances(0, Set.of(0, 1, 2), world.workload().survivors(), Set.of());
    return new Verdict(
        Audit.of(world, circumstances, List.of(file), 50), witness.breaks().totals());
  }
}
