package dev.troupe.cluster.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One voter's name in the {@link VotersModel}, with its two machines and the starts that they have
 * had. Agreements are given by their numbers, and starts by their indexes.
 *
 * @param voters the start that each agreement has for a voter
 * @param newest the newest agreement that any start has saved
 */
record ModelledName(List<Start> starts, List<Machine> machines, List<Voter> voters, int newest) {
  private static final int NOBODY = -1;
  private static final int FIRST_AGREEMENT = 1;

  /** What a new start finds on its machine. */
  enum Folder {
    AS_LEFT,
    OLDEST_SNAPSHOT,
    COPY
  }

  /** What becomes of the start on the other machine. */
  enum Other {
    UNTOUCHED,
    STOPS_IN_ORDER,
    ENDS_ON_AN_OPERATORS_WORD;

    boolean isWord() {
      return this == ENDS_ON_AN_OPERATORS_WORD;
    }
  }

  /**
   * One start.
   *
   * @param quit it votes in no epoch up to this one
   * @param stopped the start whose orderly stop its folder has noted
   * @param continued a bit for each start that the marks prove it to continue
   */
  record Start(
      int machine,
      boolean runs,
      int known,
      int quit,
      int stopped,
      int continued,
      boolean confirmed) {
    boolean knowsNoMoreThan(int number) {
      return runs && known <= number;
    }

    boolean continues(int start) {
      return (continued & 1 << start) != 0;
    }

    Start with(int nowKnown, int nowQuit) {
      return new Start(machine, runs, nowKnown, nowQuit, stopped, continued, confirmed);
    }
  }

  /**
   * One machine.
   *
   * @param marks a bit for each start that has had its folder without a break
   */
  record Machine(int saved, int lastStart, int marks) {}

  /** See {@link Replacements}. */
  record Voter(int start, boolean isUnconfirmed) {}

  static ModelledName first() {
    return new ModelledName(
        List.of(new Start(0, true, FIRST_AGREEMENT, 0, NOBODY, 0, false)),
        List.of(new Machine(FIRST_AGREEMENT, 0, 1), new Machine(FIRST_AGREEMENT, NOBODY, 0)),
        List.of(new Voter(0, false)),
        FIRST_AGREEMENT);
  }

  boolean mayBegin(int machine, Folder folder, Other other) {
    int there = machines.get(1 - machine).lastStart;
    return (folder != Folder.AS_LEFT || machines.get(machine).lastStart != NOBODY)
        && (there != NOBODY || (folder != Folder.COPY && other == Other.UNTOUCHED))
        && (other != Other.STOPS_IN_ORDER || folder != Folder.AS_LEFT);
  }

  /** A new start ends the one on its machine. It follows {@link WitnessedDisk}. */
  ModelledName begin(int machine, Folder folder, Other other, boolean trustsAStop) {
    Machine here = machines.get(machine);
    Machine there = machines.get(1 - machine);
    List<Start> next = new ArrayList<>(starts);
    end(next, here.lastStart);
    end(next, other == Other.UNTOUCHED ? NOBODY : there.lastStart);
    int found =
        switch (folder) {
          case AS_LEFT -> here.saved;
          case OLDEST_SNAPSHOT -> FIRST_AGREEMENT;
          case COPY -> there.saved;
        };
    int stopped =
        switch (folder) {
          case AS_LEFT -> NOBODY;
          case OLDEST_SNAPSHOT -> next.getFirst().runs || other.isWord() ? NOBODY : 0;
          case COPY -> other == Other.STOPS_IN_ORDER ? there.lastStart : NOBODY;
        };
    int proven = found == here.saved ? here.marks : 0;
    int continued = trustsAStop && stopped == 0 && machine == 0 ? proven | 1 : proven;
    next.add(new Start(machine, true, found, 0, stopped, continued, other.isWord()));
    var now = new Machine(found, starts.size(), proven | 1 << starts.size());
    return new ModelledName(next, replacing(machines, machine, now), voters, newest);
  }

  ModelledName saving(int start, int number) {
    Start it = starts.get(start);
    Machine machine = machines.get(it.machine);
    return new ModelledName(
        replacing(starts, start, it.with(number, it.quit)),
        replacing(machines, it.machine, new Machine(number, start, machine.marks)),
        voters,
        Math.max(newest, number));
  }

  /** In memory alone, as beside a disk that fails. */
  ModelledName learning(int start, int number) {
    Start it = starts.get(start);
    return with(start, it.with(number, it.quit));
  }

  ModelledName quitting(int start, int number) {
    Start it = starts.get(start);
    return with(start, it.with(it.known, number));
  }

  int voterOf(int agreement) {
    return voters.get(agreement).start;
  }

  /** A leader may find the earlier starts fenced off, and a call cannot. */
  ModelledName withNextVoter(int start, int base, boolean isOfRaft) {
    Voter last = voters.get(base);
    Start it = starts.get(start);
    boolean rulesOut = it.confirmed || hasDiskOf(start, last.start);
    List<Voter> more = new ArrayList<>(voters);
    more.add(new Voter(start, !rulesOut || (last.isUnconfirmed && !isOfRaft)));
    return new ModelledName(starts, machines, more, newest);
  }

  /** As {@link Evidence#hasDiskOf}. */
  boolean hasDiskOf(int start, int earlier) {
    Start it = starts.get(start);
    return it.stopped == earlier || it.machine == starts.get(earlier).machine;
  }

  Evidence evidence(int start) {
    Start it = starts.get(start);
    return new Evidence(
        new NodeLocation(it.machine, it.machine, it.machine, it.machine),
        it.stopped == NOBODY ? Optional.empty() : Optional.of(incarnation(it.stopped)),
        it.confirmed,
        IntStream.range(0, start)
            .filter(it::continues)
            .mapToObj(ModelledName::incarnation)
            .toList());
  }

  static long incarnation(int start) {
    return start + 1;
  }

  long fingerprint() {
    long all = newest;
    for (Start it : starts) {
      all = mix(all, it.machine, it.known, it.quit, 0);
      all = mix(all, it.stopped, it.continued, it.confirmed ? 1 : 0, it.runs ? 1 : 0);
    }
    for (Machine it : machines) {
      all = mix(all, it.saved, it.lastStart, it.marks, 0);
    }
    for (Voter it : voters) {
      all = mix(all, it.start, it.isUnconfirmed ? 1 : 0, 0, 0);
    }
    return all;
  }

  /**
   * Of all that a {@link Quorum} can tell of a start, or of none, beside two agreements' voters.
   */
  long fingerprintBefore(int start, int agreement, int earlier) {
    int voter = voterOf(agreement);
    int outgoing = voterOf(earlier);
    int isConfirmed = start != NOBODY && starts.get(start).confirmed ? 1 : 0;
    return mix(
        voters.get(agreement).isUnconfirmed ? 1 : 2,
        relation(start, voter),
        relation(start, outgoing),
        voter == outgoing ? 1 : 0,
        isConfirmed);
  }

  static long mix(long seed, int a, int b, int c, int d) {
    long mixed = seed * 0x9e3779b97f4a7c15L + (((a * 256L + b) * 256 + c) * 256 + d) + 1;
    mixed = (mixed ^ mixed >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }

  private int relation(int start, int voter) {
    if (start == NOBODY || start == voter) {
      return start == NOBODY ? 8 : 9;
    }
    Start it = starts.get(start);
    return (it.machine == starts.get(voter).machine ? 1 : 0)
        + (it.stopped == voter ? 2 : 0)
        + (it.continues(voter) ? 4 : 0);
  }

  private ModelledName with(int start, Start now) {
    return new ModelledName(replacing(starts, start, now), machines, voters, newest);
  }

  private static void end(List<Start> starts, int start) {
    if (start != NOBODY) {
      starts.set(start, new Start(starts.get(start).machine, false, 0, 0, NOBODY, 0, false));
    }
  }

  private static <T> List<T> replacing(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }
}
