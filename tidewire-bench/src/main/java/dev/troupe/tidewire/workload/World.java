package dev.troupe.tidewire.workload;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Who exists and who is in which room. It stores nothing: each answer is drawn from the seed and
 * the id alone. Hot rooms are numbered after the others, in the order of their events.
 */
public final class World {
  private final Workload workload;
  private final List<Event.HotRoom> hotRooms;

  /** The world of {@code workload}. */
  public World(Workload workload) {
    this.workload = workload;
    this.hotRooms = workload.events(Event.HotRoom.class);
  }

  /** The workload that this world is drawn from. */
  public Workload workload() {
    return workload;
  }

  /** The node on which a user or a room starts. */
  public int home(int id) {
    return id % workload.nodes();
  }

  /** How many rooms there are, hot ones included. */
  public int roomsEver() {
    return workload.rooms() + hotRooms.size();
  }

  /** Whether a room comes from an event. */
  public boolean isHot(int room) {
    return room >= workload.rooms();
  }

  /** The event that a hot room comes from. */
  public Event.HotRoom hotRoom(int room) {
    return hotRooms.get(room - workload.rooms());
  }

  /** How many sessions a user has. */
  public int sessions(int user) {
    Workload.Range range = workload.sessionsPerUser();
    return range.min() + Draw.SESSIONS.below(range.count(), workload.seed(), user);
  }

  /** How many members a room has. */
  public int size(int room) {
    return isHot(room) ? hotRoom(room).members() : size(Draw.MEMBERS.random(workload.seed(), room));
  }

  /** The distinct members of a room. */
  public int[] members(int room) {
    SplittableRandom random = Draw.MEMBERS.random(workload.seed(), room);
    if (isHot(room)) {
      // Neighbouring ids live on different nodes, so a stretch of them is spread evenly.
      int first = random.nextInt(workload.users());
      return IntStream.range(first, first + size(room)).map(id -> id % workload.users()).toArray();
    }
    int[] members = new int[size(random)];
    IntOpenHashSet taken = new IntOpenHashSet(members.length);
    for (int i = 0; i < members.length; i++) {
      int node = memberNode(room, random);
      do {
        members[i] = random.nextInt(workload.usersPerNode()) * workload.nodes() + node;
      } while (!taken.add(members[i]));
    }
    return members;
  }

  /** The messages that one post to a room of these members makes. */
  int messagesPerPost(int[] members) {
    int messages = 1 + members.length;
    for (int user : members) {
      messages += sessions(user);
    }
    return messages;
  }

  /** The user whose presence {@code user} watches, if any. Nobody has two watchers. */
  public OptionalInt watchedBy(int user) {
    SplittableRandom row = Draw.WATCHER.random(workload.seed(), user / workload.nodes());
    int step = workload.nodes() == 1 ? 0 : row.nextInt(1, workload.nodes());
    int nextRow = (user / workload.nodes() + 1) % workload.usersPerNode();
    int watched = nextRow * workload.nodes() + (home(user) + step) % workload.nodes();
    double chance = Draw.WATCHER.random(workload.seed(), -1L - watched).nextDouble();
    return chance < workload.presenceWatchedShare() ? OptionalInt.of(watched) : OptionalInt.empty();
  }

  /** Whether a client posts without a position, and signs in without a cursor. */
  public boolean isPlain(int user, int device) {
    int draw = Draw.PLAIN_CLIENTS.below(1 << 30, workload.seed(), Popularity.session(user, device));
    return draw < workload.plainClientShare() * (1 << 30);
  }

  /** A room that {@code user} has joined and left before the run, if any. */
  public OptionalInt pastRoom(int user) {
    SplittableRandom random = Draw.PAST_ROOM.random(workload.seed(), user);
    if (random.nextDouble() >= workload.pastMemberShare()) {
      return OptionalInt.empty();
    }
    int first = random.nextInt(workload.rooms());
    return IntStream.range(first, first + workload.rooms())
        .map(room -> room % workload.rooms())
        .filter(room -> IntStream.of(members(room)).noneMatch(member -> member == user))
        .findFirst();
  }

  /** No room outgrows one node's users, so distinct members can always be found. */
  private int size(SplittableRandom random) {
    Workload.RoomSize pareto = workload.roomSize();
    double tail = StrictMath.pow((double) pareto.min() / pareto.max(), pareto.alpha());
    double size =
        pareto.min() / StrictMath.pow(1 - random.nextDouble() * (1 - tail), 1 / pareto.alpha());
    return Math.min((int) size, workload.usersPerNode());
  }

  private int memberNode(int room, SplittableRandom random) {
    boolean remote = workload.nodes() > 1 && random.nextDouble() < workload.remoteMemberShare();
    return home(remote ? room + random.nextInt(1, workload.nodes()) : room);
  }
}
