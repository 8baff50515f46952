package dev.troupe.log.blocks;

import dev.troupe.cluster.view.Roster;
import dev.troupe.log.store.Entries;
import dev.troupe.log.time.Transfers;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One attempt of a spare to be rid of the blocks of some names. It mentions their heads to each
 * home, offers those that the home lacks, and drops what all homes have. Each of those steps is one
 * job or one message for all the names.
 *
 * <p><b>Invariant:</b> it drops a block only if every home of one roster has said that it needs it
 * no more.
 */
final class Handback {
  /** What one job reads, at about the most. */
  private static final int EFFORT_BYTES = 128 << 10;

  interface Done {
    /**
     * The attempt has ended.
     *
     * @param untold the names of which some home in reach has not heard
     * @param unfinished the others that are to be tried again
     * @param isHeard whether each home that is in reach has answered
     */
    void accept(List<Bytes> untold, List<Bytes> unfinished, boolean isHeard);
  }

  interface Progress {
    /** All homes have a name's blocks up to an offset. This spare's head ends at {@code last}. */
    void accept(Bytes name, long through, long last);
  }

  private record Head(SeatEntry entry, Chain chain) {}

  private record Page(List<Head> heads, List<Bytes> unread) {}

  private final ShardWork work;
  private final Transfers transfers;
  private final List<Bytes> names;
  private final Progress progress;
  private final Done done;
  private Page page = new Page(List.of(), List.of());

  /** For each head, the offset up to which no home that has answered needs its blocks. */
  private long[] needless = {};

  private int awaited;
  private boolean isHeard = true;
  private boolean haveAllAnswered = true;

  Handback(ShardWork work, Transfers transfers, List<Bytes> names, Progress progress, Done done) {
    this.work = work;
    this.transfers = transfers;
    this.names = names;
    this.progress = progress;
    this.done = done;
  }

  void start() {
    work.onDisk(this::read, this::onRead, this::giveUp);
  }

  private Page read(Entries entries) {
    List<Head> heads = new ArrayList<>();
    int count = 0;
    for (long bytes = 0; count < names.size() && bytes < EFFORT_BYTES; count++) {
      SeatEntry entry = entries.syncedHeads().get(work.shard(), names.get(count));
      bytes += entry.weight();
      if (entry.head().chain() instanceof Chain chain) {
        heads.add(new Head(entry, chain));
      }
    }
    return new Page(heads, names.subList(count, names.size()));
  }

  private void onRead(Page read) {
    page = read;
    if (page.heads().isEmpty()) {
      done.accept(page.unread(), List.of(), true);
      return;
    }
    needless = page.heads().stream().mapToLong(it -> it.chain().newest().last()).toArray();
    var mentions =
        new LogQuestion.Mentions(
            page.heads().stream()
                .map(
                    it -> new LogQuestion.Mention(it.entry().digest(), it.chain().withoutRecords()))
                .toList());
    awaited = work.roster().homes().size();
    for (Roster.Seat home : work.roster().homes()) {
      ask(home.node(), mentions, () -> {}, whole -> offerWhatIsLacking(home.node(), whole));
    }
  }

  private void offerWhatIsLacking(NodeId home, long[] whole) {
    int[] lacking =
        IntStream.range(0, whole.length).filter(it -> whole[it] == LogReply.Whole.BEHIND).toArray();
    if (lacking.length == 0) {
      onWhole(whole);
      return;
    }
    List<SeatEntry> entries =
        Arrays.stream(lacking).mapToObj(it -> page.heads().get(it).entry()).toList();
    Consumer<long[]> onTaken =
        taken -> {
          IntStream.range(0, lacking.length).forEach(it -> whole[lacking[it]] = taken[it]);
          onWhole(whole);
        };
    transfers.add(
        entries.stream().mapToLong(SeatEntry::weight).sum(),
        ended -> ask(home, new LogQuestion.Offer(entries), ended, onTaken));
  }

  private void ask(NodeId home, LogQuestion question, Runnable ended, Consumer<long[]> then) {
    work.ask(
        home,
        question,
        reply -> {
          ended.run();
          if (reply instanceof LogReply.Whole(List<Long> through)) {
            then.accept(through.stream().mapToLong(Long::longValue).toArray());
          } else {
            haveAllAnswered = false;
            isHeard &= !work.questions().reaches(home);
            onHomeDone();
          }
        });
  }

  private void onWhole(long[] whole) {
    Arrays.setAll(needless, it -> Math.min(needless[it], whole[it]));
    onHomeDone();
  }

  private void onHomeDone() {
    if (--awaited > 0) {
      return;
    }
    if (haveAllAnswered) {
      dropFrom(0);
    } else if (isHeard) {
      done.accept(page.unread(), names.subList(0, names.size() - page.unread().size()), true);
    } else {
      giveUp();
    }
  }

  private void dropFrom(int first) {
    if (first < needless.length) {
      work.onDisk(entries -> dropSome(entries, first), this::dropFrom, this::giveUp);
      return;
    }
    List<Bytes> left = new ArrayList<>();
    for (int i = 0; i < needless.length; i++) {
      Head head = page.heads().get(i);
      progress.accept(head.entry().name(), needless[i], head.chain().newest().last());
      if (needless[i] < head.chain().newest().after()) {
        left.add(head.entry().name());
      }
    }
    done.accept(page.unread(), left, true);
  }

  /** Returns where to go on. */
  private int dropSome(Entries entries, int first) {
    long enough = entries.bytesTouched() + EFFORT_BYTES;
    int next = first;
    while (next < needless.length && entries.bytesTouched() < enough) {
      Bytes name = page.heads().get(next).entry().name();
      next += entries.blocks().drop(work.shard(), name, needless[next]) ? 1 : 0;
    }
    return next;
  }

  private void giveUp() {
    done.accept(names, List.of(), false);
  }
}
