package dev.troupe.state.peer;

import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The names of nodes that went while they could not vouch for their disks, or that were {@linkplain
 * Departures given up}. Such a node is neither a member nor listed any more, but a write that it
 * has lost may still lie with two that are away.
 *
 * <p>Invariant: a node goes only once as many staying members as a write has copies know of its
 * doubts, inherited ones included. Each such <em>heir</em> keeps them until a conclusive roll call
 * has found no holder. One that restarts before that is in doubt itself, and one that is away is
 * not asked, so either counts against a roll call in their place.
 */
final class InheritedDoubts {
  private final int copies;
  private final SortedSet<String> names = new TreeSet<>();
  private List<String> bequest = List.of();
  private long bequeathedSince;

  InheritedDoubts(int copies) {
    this.copies = copies;
  }

  /** More names than a write has copies would change no roll call. */
  void inherit(Collection<String> doubted) {
    for (String name : doubted) {
      if (names.size() < copies) {
        names.add(name);
      }
    }
  }

  List<String> names() {
    return List.copyOf(names);
  }

  void end() {
    names.clear();
  }

  /** A roll call of this node asks the members to take on these doubts, which may be none. */
  void onCall(long call, List<String> doubts) {
    if (!doubts.equals(bequest)) {
      bequest = doubts;
      bequeathedSince = call;
    }
  }

  /** Whether a member has taken on those doubts, given the last call that it has answered. */
  boolean wereTakenOn(List<String> doubts, long answeredCall) {
    return doubts.equals(bequest) && answeredCall >= bequeathedSince;
  }
}
