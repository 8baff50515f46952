package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import dev.troupe.tidewire.ledger.Entry.Hold;
import dev.troupe.tidewire.ledger.Entry.Jump;
import dev.troupe.tidewire.ledger.Entry.Late;
import dev.troupe.tidewire.ledger.Entry.Listing;
import dev.troupe.tidewire.ledger.Entry.LossOnRecord;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Probe;
import dev.troupe.tidewire.ledger.Entry.SlowSignIn;
import dev.troupe.tidewire.ledger.Entry.Stored;
import dev.troupe.tidewire.ledger.Entry.Stray;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.ledger.Entry.Uncounted;
import dev.troupe.tidewire.workload.Popularity;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all nodes under one key. They come in any order, and {@link #settle} puts them in
 * one that depends on nothing but themselves, so that the same ledgers always give the same counts.
 */
final class History {
  /** A node is dead so many microseconds after its time, and no client can have come back yet. */
  static final long KILLED_WITHIN = 3_000_000;

  private static final Comparator<Post> BY_ANSWER =
      Comparator.comparingLong(Post::answered)
          .thenComparingLong(Post::due)
          .thenComparingInt(Post::user)
          .thenComparing(Post::toString);
  private static final Comparator<Stretch> BY_CLIENT_AND_TIME =
      Comparator.comparingInt(Stretch::user)
          .thenComparingInt(it -> it.seat().device())
          .thenComparingLong(Stretch::to)
          .thenComparingLong(Stretch::from)
          .thenComparingLong(Stretch::after)
          .thenComparingLong(Stretch::last)
          .thenComparing(Stretch::toString);
  private static final Comparator<Change> BY_REQUEST =
      Comparator.comparingLong(Change::asked)
          .thenComparingLong(Change::answered)
          .thenComparing(Change::toString);

  final List<Post> posts = new ArrayList<>();
  final List<Stretch> stretches = new ArrayList<>();
  final List<Late> lates = new ArrayList<>();
  final List<Jump> jumps = new ArrayList<>();
  final List<SlowSignIn> slowSignIns = new ArrayList<>();
  final List<Uncounted> uncounted = new ArrayList<>(0);
  final List<Listing> listings = new ArrayList<>();
  final List<Stray> strays = new ArrayList<>();
  final List<Hold> holds = new ArrayList<>();
  final List<Probe> probes = new ArrayList<>();
  final List<LossOnRecord> losses = new ArrayList<>(0);
  final Int2ObjectMap<List<Change>> changesByUser = new Int2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<List<Stretch>> stretchesByClient = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<List<Fork>> forksByClient = new Long2ObjectOpenHashMap<>(0);
  private @Nullable List<Post> accepted;

  /** Null unless the room was read back. */
  @Nullable Stored stored;

  void add(Entry entry) {
    switch (entry) {
      case Post post -> posts.add(post);
      case Stretch stretch -> stretches.add(stretch);
      case Late late -> lates.add(late);
      case Jump jump -> jumps.add(jump);
      case Stored read -> stored = read;
      case SlowSignIn signIn -> slowSignIns.add(signIn);
      case Uncounted session -> uncounted.add(session);
      case Listing listing -> listings.add(listing);
      case Stray stray -> strays.add(stray);
      case LossOnRecord loss -> losses.add(loss);
      case Hold hold -> holds.add(hold);
      case Probe probe -> probes.add(probe);
      case Change change ->
          changesByUser.computeIfAbsent(change.user(), _ -> new ArrayList<>(2)).add(change);
    }
  }

  /** Comes once, after the last {@link #add} and before any question. */
  void settle() {
    posts.sort(BY_ANSWER);
    stretches.sort(BY_CLIENT_AND_TIME);
    changesByUser.values().forEach(changes -> changes.sort(BY_REQUEST));
    for (Stretch stretch : stretches) {
      stretchesByClient
          .computeIfAbsent(
              Popularity.session(stretch.user(), stretch.seat().device()), _ -> new ArrayList<>(1))
          .add(stretch);
    }
    for (var client : stretchesByClient.long2ObjectEntrySet()) {
      List<Fork> forks = Fork.splitOff(client.getValue());
      if (!forks.isEmpty()) {
        forksByClient.put(client.getLongKey(), forks);
      }
    }
  }

  List<Change> changes(int user) {
    return changesByUser.getOrDefault(user, List.of());
  }

  /** One client's stretches, in order of time. */
  List<Stretch> timeline(int user, int device) {
    return stretchesByClient.getOrDefault(Popularity.session(user, device), List.of());
  }

  /** What killed nodes told a client, and it did not take along. */
  List<Fork> forks(int user, int device) {
    return forksByClient.getOrDefault(Popularity.session(user, device), List.of());
  }

  /**
   * The accepted posts, in order of epoch and offset. One that was entered just before its node was
   * killed, and again by its poster's next node, is here once, with its first answer.
   */
  List<Post> accepted() {
    if (accepted == null) {
      accepted = new ArrayList<>();
      List<Post> sorted = new ArrayList<>(posts);
      sorted.removeIf(post -> post.answer() != Answer.ACCEPTED);
      sorted.sort(Comparator.comparingLong(Post::epoch).thenComparingLong(Post::offset));
      for (Post post : sorted) {
        if (accepted.isEmpty() || !isSame(accepted.getLast(), post)) {
          accepted.add(post);
        }
      }
    }
    return accepted;
  }

  private static boolean isSame(Post one, Post other) {
    return one.user() == other.user()
        && one.due() == other.due()
        && one.epoch() == other.epoch()
        && one.offset() == other.offset();
  }
}
