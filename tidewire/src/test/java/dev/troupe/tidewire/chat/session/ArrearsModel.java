package dev.troupe.tidewire.chat.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One user's stays, one session's {@link Arrears} and one client, in a random story. The client may
 * lose its connection before any message, and the session's copy may lag. Each message is checked
 * against the true stays.
 */
final class ArrearsModel implements Arrears.Recipient {
  private static final long EPOCH = 7;
  private static final long FIRST_HEAD = 100;

  /** What the client keeps. */
  enum Kind {
    CURSOR,
    LEFT,
    /** It has neither, and so is owed no ended stay in a room of which it has no position. */
    POSITIONS,
    /** It drops the map of left rooms when it first gets a cursor after its first connection. */
    UPGRADING
  }

  /**
   * The size of a story.
   *
   * @param kept how many ended stays the record keeps
   * @param hasLosses whether posts expire, ends are unknown, and users are removed
   */
  record Shape(Kind kind, int rooms, int kept, boolean hasLosses) {}

  /** A stay as it really was. Posts up to its {@code cut} may be delivered. */
  private static final class Truth {
    final String room;
    final long from;
    long ended;
    long until = Long.MAX_VALUE;
    long cut = Long.MAX_VALUE;

    Truth(String room, long from) {
      this.room = room;
      this.from = from;
    }
  }

  private static final class Room {
    long head = FIRST_HEAD;
    long expired = FIRST_HEAD;

    /** The client is owed nothing up to here. */
    long start;

    long lastGot;
    int lefts;
    final Set<Long> gotOrSignalled = new HashSet<>();
  }

  private static final class Closed extends Exception {}

  /** What happened, for a failure's message. */
  final List<String> story = new ArrayList<>();

  int fullCursors;
  int forgettings;

  private final Shape shape;
  private final Random random;
  private final Map<String, Room> rooms = new TreeMap<>();
  private final List<Truth> truths = new ArrayList<>();
  private Stays record = Stays.NONE;

  private @Nullable Arrears arrears;
  private Stays copy = Stays.NONE;
  private List<Arrears.Need> needs = List.of();

  /** A room that is to begin now has nothing. */
  private final Map<String, Optional<Position>> reader = new TreeMap<>();

  private final Map<String, Position> positions = new HashMap<>();
  private final Map<String, Position> left = new HashMap<>();
  private @Nullable Cursor cursor;
  private long began = -1;
  private int connections;
  private boolean isCalm;
  private String lastGapIn = "";

  ArrearsModel(Shape shape, long seed) {
    this.shape = shape;
    random = new Random(seed);
    for (int room = 0; room < shape.rooms(); room++) {
      rooms.put("r" + room, new Room());
    }
  }

  void run(int steps) throws Exception {
    int away = 1 + random.nextInt(40);
    for (int step = 0; step < steps; step++) {
      try {
        switch (random.nextInt(10)) {
          case 0, 1 -> room(anyRoom()).head++;
          case 2, 3 -> change(anyRoom());
          case 4 -> expire();
          default -> {
            if (arrears != null || random.nextInt(away) == 0) {
              stepOfTheSession();
            }
          }
        }
      } catch (Closed _) {
        close();
      }
    }
    comeToRest();
  }

  private void comeToRest() throws Exception {
    isCalm = true;
    // A client without a cursor is told at its second sign-in of the stays from before it began.
    while (arrears == null || connections < 2) {
      close();
      signIn();
    }
    adopt();
    while (!needs.isEmpty()) {
      serve(needs.getFirst());
    }
    for (String room : reader.keySet()) {
      while (readLive(room)) {}
    }
    assertThat(truths).as("a client at rest lacks nothing").allMatch(it -> lacks(it).isEmpty());
    assertThat(positions.keySet()).isEqualTo(record.open().keySet());
    int told = story.size();
    boolean hadCursor = cursor != null;
    close();
    signIn();
    assertThat(needs).isEmpty();
    if (hadCursor) {
      assertThat(story.subList(told, story.size())).as("nothing is told again").hasSize(3);
    }
  }

  private void change(String room) {
    long head = room(room).head;
    if (!record.open().containsKey(room)) {
      boolean isImport = shape.hasLosses() && truthsOf(room).isEmpty() && random.nextBoolean();
      truths.add(new Truth(room, isImport ? FIRST_HEAD : head));
      commit(new Effect.In(room, isImport ? Stay.LONG_AGO : at(head)));
      return;
    }
    Truth stay = truthsOf(room).getLast();
    stay.until = head;
    stay.cut = room(room).head += random.nextInt(2);
    boolean isKnown = !shape.hasLosses() || random.nextInt(4) > 0;
    commit(
        new Effect.Out(room, isKnown ? at(head) : null, shape.hasLosses() && random.nextBoolean()));
    stay.ended = record.version();
  }

  private void commit(Effect effect) {
    story.add(effect.toString());
    Stays next = record.after(List.of(effect));
    List<EndedStay> ended = next.ended();
    boolean isFull = ended.size() > shape.kept();
    record =
        new Stays(
            0,
            next.version(),
            next.open(),
            isFull ? List.copyOf(ended.subList(1, ended.size())) : ended,
            isFull ? ended.getFirst().ended() : next.forgotten(),
            List.of(),
            List.of(),
            0);
  }

  private void expire() {
    Room room = room(anyRoom());
    if (shape.hasLosses() && room.expired < room.head && random.nextInt(4) == 0) {
      room.expired++;
    }
  }

  private void stepOfTheSession() throws Exception {
    if (!(arrears instanceof Arrears open)) {
      signIn();
      return;
    }
    String room = anyRoom();
    switch (random.nextInt(12)) {
      case 0 -> mayClose();
      case 1, 2 -> adopt();
      case 3 -> {
        if (reader.get(room) instanceof Optional<Position> at && at.isPresent()) {
          open.park(room, at.get());
          reader.remove(room);
        }
      }
      case 4, 5, 6, 7 -> {
        // The oldest room is mostly out of reach, so that later ends are told out of turn.
        int first = random.nextInt(shape.rooms()) == 0 ? 0 : 1;
        if (needs.size() > first) {
          serve(needs.get(random.nextInt(first, needs.size())));
        }
      }
      default -> readLive(room);
    }
  }

  private void signIn() throws Exception {
    story.add("sign in with " + positions + " " + cursor + " " + left);
    connections++;
    copy = record;
    Optional<Bookmark> brought =
        began < 0
            ? Optional.empty()
            : Optional.of(new Bookmark(Map.copyOf(positions), cursor, leftToBring(), false));
    if (shape.kind() == Kind.POSITIONS) {
      truths.stream()
          .filter(it -> it.ended > 0 && !positions.containsKey(it.room))
          .forEach(it -> room(it.room).gotOrSignalled.addAll(lacks(it)));
    }
    var fresh = Arrears.atSignIn(this, brought, copy);
    arrears = fresh;
    if (began < 0) {
      began = copy.version();
      for (String room : copy.open().keySet()) {
        room(room).start = room(room).head;
        positions.put(room, at(room(room).head));
      }
    }
    keep(fresh.signIn());
    proceed(fresh);
  }

  private @Nullable Map<String, Position> leftToBring() {
    return cursor == null && shape.kind() != Kind.POSITIONS ? left : null;
  }

  private void adopt() throws Exception {
    if (arrears instanceof Arrears open) {
      story.add("adopt " + record.version());
      open.adopt(record, room -> Objects.requireNonNull(reader.remove(room)));
      copy = record;
      proceed(open);
    }
  }

  private void proceed(Arrears open) throws Exception {
    needs = open.settle();
    open.release(_ -> true)
        .forEach(
            (room, from) ->
                reader.put(
                    room,
                    Optional.of(from.position() != null ? from.position() : at(room(room).start))));
    assertThat(open.isSettled()).isEqualTo(needs.isEmpty());
  }

  /** As {@link Remainders} does, with a page of two posts at most. */
  private void serve(Arrears.Need need) throws Exception {
    if (!(arrears instanceof Arrears open)) {
      return;
    }
    assertThat(open.stillHas(need)).isTrue();
    if (need.until() instanceof Position until) {
      long offset = Math.max(need.after().offset(), room(need.room()).expired);
      excuseWhatAnImportLacks(need.room(), need.after(), Math.min(offset, until.offset() - 1));
      for (int count = 0; count < 2 && offset < until.offset(); count++) {
        open.deliver(need, post(need.room(), ++offset));
      }
      if (offset >= until.offset()) {
        open.skipRest(need);
      }
    } else {
      open.onEpoch(need, EPOCH);
    }
    proceed(open);
  }

  /** As a reader does whose session distrusts a room once its stay's end is answered. */
  private boolean readLive(String room) throws Exception {
    if (!(reader.get(room) instanceof Optional<Position> reached)) {
      return false;
    }
    long last =
        truthsOf(room).stream()
            .filter(it -> it.ended > copy.version())
            .mapToLong(it -> it.cut)
            .findFirst()
            .orElse(room(room).head);
    Position at = reached.orElseThrow();
    long offset = Math.max(at.offset(), Math.min(last, room(room).expired));
    excuseWhatAnImportLacks(room, at, offset);
    if (offset > at.offset() && Arrears.hasEpoch(at)) {
      onEvent(new Event.Gap<>(room, at(offset), Event.Cause.EVICTED));
    }
    onEvent(offset < last ? post(room, ++offset) : new Event.Live<>(room, at(offset)));
    reader.put(room, Optional.of(at(offset)));
    return offset < last;
  }

  private void excuseWhatAnImportLacks(String room, Position reached, long expired) {
    if (!Arrears.hasEpoch(reached)) {
      signal(room, expired);
    }
  }

  @Override
  public void onEvent(Event<Post> event) throws Exception {
    mayClose();
    story.add(event.toString());
    String name = event.topic();
    Room room = room(name);
    switch (event) {
      case Event.Published<Post> post -> {
        long offset = post.position().offset();
        assertThat(offset).as("a post comes once and in order").isGreaterThan(room.lastGot);
        assertThat(truthsOf(name))
            .as("no post comes from before a join or after an answered end")
            .anyMatch(it -> it.from < offset && offset <= it.cut);
        assertNoHoleBefore(name, offset);
        room.lastGot = offset;
        room.gotOrSignalled.add(offset);
        place(name, post.position());
      }
      case Event.Gap<Post> gap -> {
        assertThat(gap.position().epoch()).as("a gap is in an epoch").isEqualTo(EPOCH);
        assertThat(shape.hasLosses() || record.forgotten() > 0).as("a gap has a cause").isTrue();
        signal(name, gap.position().offset());
        lastGapIn = name;
        place(name, gap.position());
        return;
      }
      case Event.Live<Post> live -> {
        assertNoHoleBefore(name, live.position().offset() + 1);
        place(name, live.position());
      }
      case Event.Suspended<Post> _ -> throw new AssertionError(event);
    }
    lastGapIn = "";
  }

  @Override
  public void onNotice(Notice notice) throws Exception {
    mayClose();
    switch (notice) {
      case Notice.Left(var room, _) -> {
        onLeft(room, Long.MAX_VALUE);
        if (positions.remove(room) instanceof Position last) {
          left.put(room, last);
        }
      }
      case Notice.Rejoined(var room, var position, _) -> {
        onLeft(room, position.offset());
        assertNoHoleBefore(room, position.offset() + 1);
        place(room, position);
      }
      case Notice.StaysForgotten _ -> {
        forgettings++;
        for (Truth stay : truths) {
          if (isForgotten(stay) && !positions.containsKey(stay.room) && !isOwedAGap(stay.room)) {
            room(stay.room).gotOrSignalled.addAll(lacks(stay));
          }
        }
      }
      default -> throw new AssertionError(notice);
    }
    lastGapIn = "";
    keep((Notice.WithCursor) notice);
  }

  /** A gap just before it stands for the rest of what has ended. */
  private void onLeft(String name, long nextStart) {
    List<Truth> ended =
        truthsOf(name).stream().filter(it -> it.ended > 0 && it.ended <= copy.version()).toList();
    if (lastGapIn.equals(name)) {
      ended.stream()
          .filter(it -> isForgotten(it) || (!lacks(it).isEmpty() && isUnbounded(it)))
          .filter(it -> it.from <= nextStart)
          .forEach(it -> room(name).gotOrSignalled.addAll(lacks(it)));
    }
    if (shape.kind() == Kind.CURSOR) {
      long owed = ended.stream().filter(it -> it.ended > began).count();
      assertThat(++room(name).lefts).as("left comes once").isLessThanOrEqualTo((int) owed);
    }
    if (!Objects.requireNonNull(arrears).holds(name)) {
      assertThat(ended)
          .as("left comes after every post of the stay, or a gap")
          .allMatch(it -> lacks(it).isEmpty());
    }
  }

  private void keep(Notice.WithCursor notice) {
    story.add(notice.toString());
    if (!(notice.cursor() instanceof Cursor given)) {
      return;
    }
    assertThat(Cursor.parse(given.toString())).isEqualTo(given);
    assertThat(truths)
        .as("a cursor never passes an owed end")
        .filteredOn(it -> it.ended > 0)
        .filteredOn(it -> it.ended <= given.through() || given.later().contains(it.ended))
        .allMatch(it -> lacks(it).isEmpty());
    fullCursors += given.later().size() == Cursor.MOST_LATER ? 1 : 0;
    if (shape.kind() == Kind.CURSOR || (shape.kind() == Kind.UPGRADING && connections > 2)) {
      cursor = given;
    }
  }

  private boolean isForgotten(Truth stay) {
    return stay.ended > 0 && stay.ended <= copy.forgotten();
  }

  private boolean isUnbounded(Truth stay) {
    return copy.ended().stream().anyMatch(it -> it.ended() == stay.ended && it.until() == null);
  }

  /** Whether the record names the room, in a stay with a start that a gap could have. */
  private boolean isOwedAGap(String room) {
    long told = cursor == null ? Long.MAX_VALUE : cursor.through();
    return copy.open().containsKey(room)
        || copy.ended().stream()
            .anyMatch(
                it ->
                    it.room().equals(room)
                        && it.ended() > told
                        && !(cursor != null && cursor.later().contains(it.ended())));
  }

  private void assertNoHoleBefore(String room, long offset) {
    assertThat(truthsOf(room).stream().flatMap(it -> lacks(it).stream()))
        .as("a gap comes before every hole")
        .allMatch(it -> it >= offset);
  }

  private List<Long> lacks(Truth stay) {
    Room room = room(stay.room);
    return stay.ended > 0 && stay.ended <= began
        ? List.of()
        : LongStream.rangeClosed(
                Math.max(stay.from, room.start) + 1, Math.min(stay.until, room.head))
            .boxed()
            .filter(it -> !room.gotOrSignalled.contains(it))
            .toList();
  }

  private void signal(String room, long through) {
    LongStream.rangeClosed(FIRST_HEAD, through).forEach(room(room).gotOrSignalled::add);
  }

  private void place(String room, Position position) {
    positions.put(room, position);
    left.remove(room);
  }

  private void mayClose() throws Closed {
    if (!isCalm && random.nextInt(8 * shape.rooms()) == 0) {
      throw new Closed();
    }
  }

  private void close() {
    story.add("close");
    arrears = null;
    needs = List.of();
    reader.clear();
    lastGapIn = "";
  }

  private List<Truth> truthsOf(String room) {
    return truths.stream().filter(it -> it.room.equals(room)).toList();
  }

  private String anyRoom() {
    return "r" + random.nextInt(shape.rooms());
  }

  private Room room(String name) {
    return Objects.requireNonNull(rooms.get(name));
  }

  private static Event.Published<Post> post(String room, long offset) {
    return new Event.Published<>(room, at(offset), null, new Post("host", "", 0));
  }

  private static Position at(long offset) {
    return new Position(EPOCH, offset);
  }
}
