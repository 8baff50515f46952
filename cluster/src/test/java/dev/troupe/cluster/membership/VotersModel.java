package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.ModelledName.Folder;
import dev.troupe.cluster.membership.ModelledName.Other;
import dev.troupe.cluster.membership.ModelledName.Start;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches all short histories of five voters for a fork: two released agreements of which neither
 * descends from the other. The real {@link Quorum} judges each call.
 *
 * <p>Any set of running starts may be in touch, so all cuts are here. The one assumption is that no
 * three in a call to all lack something that another start of their name has saved.
 *
 * <p>A call is one step, in which all or none save the proposal. Its base is any agreement that
 * none of them knows to be outdated, which stands for all gossip and all partial saves. Later calls
 * have higher numbers, as {@link Ballots} sees to. Raft is one step too, and tells nobody of its
 * commit. The voters keep their names, and no operator declares one down.
 */
final class VotersModel {
  /** A wrong rule in place of one that the model does not take from the real code. */
  enum Mistake {
    NONE,
    AN_ORDERLY_STOP_IS_PROOF,
    A_COPY_SAVES_WITH_TWO_VOTERS_ALONE
  }

  private enum Origin {
    COMMIT,
    SEAL,
    CALL_TO_MOST,
    CALL_TO_ALL
  }

  /** An agreement. It has its voters in {@link ModelledName#voters}. */
  private record Draft(int number, int epoch, int parent, Origin origin, boolean isReleased) {
    boolean hasOutgoing() {
      return origin == Origin.SEAL || origin == Origin.CALL_TO_MOST;
    }

    boolean isOfRaft() {
      return origin == Origin.COMMIT || origin == Origin.SEAL;
    }
  }

  private record Story(@Nullable Story before, String step) {
    Stream<String> steps() {
      return Stream.concat(before == null ? Stream.of() : before.steps(), Stream.of(step));
    }
  }

  private record State(List<ModelledName> names, List<Draft> drafts, Story story) {}

  private static final int VOTERS = 5;
  private static final int MOST = 3;
  private static final int NOBODY = -1;
  private static final int BETWEEN_CALLS = 8;

  private final int starts;
  private final int agreements;
  private final Mistake mistake;
  private final Set<Long> seen = new HashSet<>();
  private final Map<Long, Boolean> verdicts = new HashMap<>();
  private final Deque<State> open = new ArrayDeque<>();
  private @Nullable Story fork;

  /** For histories with so many starts and agreements beyond the first. */
  VotersModel(int starts, int agreements, Mistake mistake) {
    this.starts = VOTERS + starts;
    this.agreements = 1 + agreements;
    this.mistake = mistake;
  }

  /** The steps that lead to a fork. In them, {@code c2} is the third start of voter c. */
  Optional<List<String>> findAFork() {
    open.add(
        new State(
            Stream.generate(ModelledName::first).limit(VOTERS).toList(),
            List.of(new Draft(1, 1, 0, Origin.COMMIT, true)),
            new Story(null, "agreement 0 is released")));
    while (fork == null && !open.isEmpty()) {
      State state = open.removeLast();
      boolean mayRelease = false;
      for (int base = 0; base < state.drafts.size(); base++) {
        mayRelease |= follow(state, base);
      }
      if (mayRelease && state.names.stream().mapToInt(it -> it.starts().size()).sum() < starts) {
        IntStream.range(0, VOTERS).forEach(name -> begin(state, name));
      }
    }
    return Optional.ofNullable(fork).map(story -> story.steps().toList());
  }

  int states() {
    return seen.size();
  }

  /** Takes the steps that rest on an agreement. Returns whether one could yet lead to a fork. */
  private boolean follow(State state, int base) {
    Draft draft = state.drafts.get(base);
    boolean forks = wouldFork(state, base);
    boolean hasRoom = state.drafts.size() + (forks ? 0 : 1) < agreements;
    boolean hasASibling = state.drafts.size() < agreements && hasUnreleasedRaft(state);
    if (hasRoom || hasASibling) {
      call(state, base);
      commit(state, base);
    }
    boolean awaitsRelease = draft.isOfRaft() && !draft.isReleased;
    if (awaitsRelease) {
      saveAndRelease(state, base);
    }
    return hasRoom || hasASibling || awaitsRelease;
  }

  private void begin(State state, int name) {
    ModelledName before = state.names.get(name);
    for (int machine = 0; machine < 2; machine++) {
      for (Folder folder : Folder.values()) {
        for (Other other : Other.values()) {
          if (before.mayBegin(machine, folder, other)) {
            List<ModelledName> names = new ArrayList<>(state.names);
            boolean trustsAStop = mistake == Mistake.AN_ORDERLY_STOP_IS_PROOF;
            names.set(name, before.begin(machine, folder, other, trustsAStop));
            String step = id(name, before.starts().size()) + " begins on machine " + machine;
            reach(state, names, state.drafts, () -> step + ", " + folder + ", the other " + other);
          }
        }
      }
    }
  }

  /** An {@link EpochCall}. */
  private void call(State state, int base) {
    int number = state.drafts.get(base).number;
    forEachSet(
        state,
        (name, start) -> start(state, name, start).knowsNoMoreThan(number),
        set -> {
          if (isAllowed(state, base, set)) {
            propose(state, base, set, true);
            propose(state, base, set, false);
          }
        });
  }

  private void propose(State state, int base, int[] set, boolean isSaved) {
    int from = state.drafts.get(base).number;
    int number = BETWEEN_CALLS * state.drafts.size();
    boolean isToAll = sizeOf(set) == VOTERS;
    List<ModelledName> names = new ArrayList<>();
    for (int name = 0; name < VOTERS; name++) {
      ModelledName it = state.names.get(name);
      int voter = it.voterOf(base);
      int start = set[name];
      if (start != NOBODY) {
        voter = isToAll || it.starts().get(start).continues(voter) ? start : voter;
        it = it.saving(start, isSaved ? number : from).quitting(start, from);
      }
      names.add(it.withNextVoter(voter, base, false));
    }
    Origin origin = isToAll ? Origin.CALL_TO_ALL : Origin.CALL_TO_MOST;
    var drafts = adding(state.drafts, new Draft(number, number, base, origin, isSaved));
    String outcome = isSaved ? " release " : " propose ";
    reach(state, names, drafts, () -> ids(set) + outcome + state.drafts.size() + " on " + base);
  }

  /** The leader's next agreement, which is a seal if it has other starts for voters. */
  private void commit(State state, int base) {
    Draft last = state.drafts.get(base);
    int[] voters = state.names.stream().mapToInt(it -> it.voterOf(base)).toArray();
    long voting =
        IntStream.range(0, VOTERS).filter(it -> votes(state, it, voters[it], last)).count();
    int number = last.number + 1;
    if (!last.isReleased
        || voting < MOST
        || state.drafts.stream().anyMatch(it -> it.number == number)) {
      return;
    }
    forEachSet(
        state,
        (name, start) -> start == voters[name] || start(state, name, start).runs(),
        set -> {
          if (sizeOf(set) == VOTERS) {
            var names =
                IntStream.range(0, VOTERS)
                    .mapToObj(name -> state.names.get(name).withNextVoter(set[name], base, true))
                    .toList();
            Draft next =
                Arrays.equals(set, voters)
                    ? new Draft(number, last.epoch, base, Origin.COMMIT, false)
                    : new Draft(number, number, base, Origin.SEAL, false);
            String step = "Raft commits " + state.drafts.size() + " on " + base + " for ";
            reach(state, names, adding(state.drafts, next), () -> step + ids(set));
          }
        });
  }

  /** {@link Voting#releaseIfSaved}. */
  private void saveAndRelease(State state, int which) {
    Draft draft = state.drafts.get(which);
    Draft last = state.drafts.get(draft.parent);
    int[] voters = state.names.stream().mapToInt(it -> it.voterOf(draft.parent)).toArray();
    BiPredicate<Integer, Integer> maySave =
        (name, start) ->
            start(state, name, start).knowsNoMoreThan(draft.number)
                && (start == voters[name]
                    ? votes(state, name, start, last)
                    : state.names.get(name).hasDiskOf(start, voters[name]));
    List<Draft> drafts = new ArrayList<>(state.drafts);
    drafts.set(which, new Draft(draft.number, draft.epoch, draft.parent, draft.origin, true));
    forEachSet(
        state,
        maySave,
        set -> {
          long running = IntStream.range(0, VOTERS).filter(it -> set[it] == voters[it]).count();
          if (sizeOf(set) > MOST || running < MOST - 1) {
            return;
          }
          List<ModelledName> names = new ArrayList<>(state.names);
          IntStream.range(0, VOTERS)
              .filter(name -> set[name] != NOBODY)
              .forEach(name -> names.set(name, names.get(name).saving(set[name], draft.number)));
          Supplier<String> step = () -> ids(set) + " save " + which + ", which is released";
          if (running == MOST || mistake == Mistake.A_COPY_SAVES_WITH_TWO_VOTERS_ALONE) {
            reach(state, names, drafts, step);
            return;
          }
          for (int third = 0; third < VOTERS; third++) {
            if (set[third] == NOBODY && maySave.test(third, voters[third])) {
              List<ModelledName> knowing = new ArrayList<>(names);
              knowing.set(third, names.get(third).learning(voters[third], draft.number));
              reach(state, knowing, drafts, step);
            }
          }
        });
  }

  private boolean isAllowed(State state, int base, int[] set) {
    Draft draft = state.drafts.get(base);
    long question = 2L * draft.origin.ordinal() + (draft.isReleased ? 1 : 0);
    int behind = 0;
    for (int name = 0; name < VOTERS; name++) {
      ModelledName it = state.names.get(name);
      question += it.fingerprintBefore(set[name], base, draft.hasOutgoing() ? draft.parent : base);
      behind += set[name] != NOBODY && it.starts().get(set[name]).known() < it.newest() ? 1 : 0;
    }
    return (sizeOf(set) < VOTERS || behind < MOST)
        && verdicts.computeIfAbsent(question, _ -> askTheQuorum(state, base, set));
  }

  private static boolean askTheQuorum(State state, int base, int[] set) {
    Draft draft = state.drafts.get(base);
    List<NodeId> voters = new ArrayList<>();
    List<NodeId> outgoing = new ArrayList<>();
    Map<String, Member> members = new HashMap<>();
    Map<NodeId, NodeLocation> locations = new HashMap<>();
    Map<String, Long> unconfirmed = new HashMap<>();
    List<Member> present = new ArrayList<>();
    Map<NodeId, Evidence> shown = new HashMap<>();
    for (int name = 0; name < VOTERS; name++) {
      ModelledName it = state.names.get(name);
      Member voter = member(name, it.voterOf(base));
      voters.add(voter.id());
      members.put(voter.name(), voter);
      locations.put(voter.id(), it.evidence(it.voterOf(base)).location());
      if (it.voters().get(base).isUnconfirmed()) {
        unconfirmed.put(voter.name(), 1L);
      }
      if (draft.hasOutgoing()) {
        outgoing.add(member(name, it.voterOf(draft.parent)).id());
        locations.put(outgoing.getLast(), it.evidence(it.voterOf(draft.parent)).location());
      }
      if (set[name] != NOBODY) {
        present.add(member(name, set[name]));
        shown.put(present.getLast().id(), it.evidence(set[name]));
      }
    }
    // The first view, number 1, would pass for a founding.
    View view =
        new View(1, members, Set.of(), List.of())
            .followedBy(draft.number + 1, members, Set.of(), Set.of(), unconfirmed, List.of())
            .speaking(Versions.NEWEST);
    long epoch = draft.origin == Origin.COMMIT ? 1 : view.number();
    var agreement = new Agreement(1, epoch, voters, outgoing, view, locations, List.of());
    return new Quorum(agreement, draft.isReleased ? view.number() : 0, Set.of(), List.of(), 0)
        .missing(present, shown)
        .isEmpty();
  }

  private void reach(
      State from, List<ModelledName> names, List<Draft> drafts, Supplier<String> step) {
    // A sum, since the names are alike and their order means nothing.
    long fingerprint = names.stream().mapToLong(ModelledName::fingerprint).sum();
    for (Draft it : drafts) {
      fingerprint =
          ModelledName.mix(
              fingerprint, it.number, it.parent, it.origin.ordinal(), it.isReleased ? 1 : 0);
    }
    if (seen.add(fingerprint)) {
      State next = new State(names, drafts, new Story(from.story, step.get()));
      open.add(next);
      for (int i = 0; i < drafts.size(); i++) {
        for (int later = i + 1; later < drafts.size(); later++) {
          if (drafts.get(i).isReleased && drafts.get(later).isReleased) {
            fork = descends(drafts, later, i) ? fork : next.story;
          }
        }
      }
    }
  }

  /** Whether something is released that a child of this agreement would not descend from. */
  private static boolean wouldFork(State state, int base) {
    return IntStream.range(0, state.drafts.size())
        .anyMatch(it -> state.drafts.get(it).isReleased && !descends(state.drafts, base, it));
  }

  private static boolean hasUnreleasedRaft(State state) {
    return state.drafts.stream().anyMatch(it -> it.isOfRaft() && !it.isReleased);
  }

  private static boolean descends(List<Draft> drafts, int child, int ancestor) {
    return child > ancestor
        ? descends(drafts, drafts.get(child).parent, ancestor)
        : child == ancestor;
  }

  /** Each way to take a fit start of three names or more. */
  private static void forEachSet(
      State state, BiPredicate<Integer, Integer> isFit, Consumer<int[]> action) {
    extend(state, isFit, action, new int[VOTERS], 0, VOTERS - MOST);
  }

  private static void extend(
      State state,
      BiPredicate<Integer, Integer> isFit,
      Consumer<int[]> action,
      int[] set,
      int name,
      int mayLack) {
    if (name == VOTERS) {
      action.accept(set);
      return;
    }
    for (int start = NOBODY; start < state.names.get(name).starts().size(); start++) {
      if (start == NOBODY ? mayLack > 0 : isFit.test(name, start)) {
        set[name] = start;
        extend(state, isFit, action, set, name + 1, start == NOBODY ? mayLack - 1 : mayLack);
      }
    }
  }

  private static boolean votes(State state, int name, int start, Draft under) {
    return start(state, name, start).runs() && start(state, name, start).quit() < under.epoch;
  }

  private static Start start(State state, int name, int start) {
    return state.names.get(name).starts().get(start);
  }

  private static int sizeOf(int[] set) {
    int size = 0;
    for (int start : set) {
      size += start == NOBODY ? 0 : 1;
    }
    return size;
  }

  private static List<Draft> adding(List<Draft> drafts, Draft next) {
    return Stream.concat(drafts.stream(), Stream.of(next)).toList();
  }

  private static Member member(int name, int start) {
    String letter = Character.toString('a' + name);
    var id = new NodeId(letter, ModelledName.incarnation(start));
    return new Member(id, new Address(letter, 7400), "zone");
  }

  private static List<String> ids(int[] set) {
    return IntStream.range(0, VOTERS)
        .filter(name -> set[name] != NOBODY)
        .mapToObj(name -> id(name, set[name]))
        .toList();
  }

  private static String id(int name, int start) {
    return Character.toString('a' + name) + start;
  }
}
