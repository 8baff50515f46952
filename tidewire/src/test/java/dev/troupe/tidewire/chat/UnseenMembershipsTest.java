package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ada's stays in a room begin and end while her laptop is away. */
class UnseenMembershipsTest {
  private static final String ROOM = "attic";

  private final CompletableFuture<Boolean> spansAreRead = new CompletableFuture<>();
  private final AtomicInteger slowSearches = new AtomicInteger(Integer.MAX_VALUE);
  private final AtomicInteger blindSearches = new AtomicInteger();
  private final CompletableFuture<Boolean> aPageIsRead = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> pagesArrive = CompletableFuture.completedFuture(true);
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withSlowPages(withSlowSpans()),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person phone = new Person(chat, "ada");
  private final Person laptop = new Person(chat, "ada");

  UnseenMembershipsTest() {
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of();
  }

  @AfterEach
  void stop() {
    spansAreRead.complete(true);
    node.close();
  }

  /** W703, W813. */
  @Test
  void thePostsOfAnImportedStayAreReplayed() {
    returnAfterAnImportedStay();

    assertThat(laptop.events).singleElement().isInstanceOf(Event.Published.class);
  }

  @Test
  void alsoIfTheyTakeManyPages() {
    List<String> older = IntStream.range(0, 300).mapToObj(i -> "post " + i).toList();
    older.forEach(text -> host.say(ROOM, text));

    returnAfterAnImportedStay();

    assertThat(laptop.hearUpTo(older.getLast())).isEqualTo(older);
    assertThat(laptop.hearUpTo("first")).containsExactly("first");
    assertThat(laptop.events).isEmpty();
  }

  @Test
  @KnownBug("W1040")
  void anImportedStayInARoomThatNeverHadAPostHasNoGap() {
    chat.enroll("ada", ROOM).join();
    phone.insist(List.of(ROOM), Request.Leave::new);
    spansAreRead.complete(true);

    laptop.signIn(chat);
    laptop.next(Notice.Left.class);

    assertThat(laptop.events).isEmpty();
  }

  /** W872. */
  @Test
  void aStayWhoseEndIsNotKnownGetsOneGap() {
    Position join = ((Notice.Accepted) host.say(ROOM, "before")).position();
    chat.pastMemberships().add("ada", Span.endingNow(ROOM, join, null, false)).join();
    spansAreRead.complete(true);

    laptop.signIn(chat);
    laptop.next(Notice.Left.class);
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of(ROOM, join);
    join();
    laptop.signIn(chat);
    host.say(ROOM, "next");

    assertThat(laptop.hearUpTo("next")).containsExactly("Gap", "next");
  }

  /** W1012. */
  @Test
  void soDoesOneWhoseSpanHasBeenPruned() {
    Position join = ((Notice.Accepted) host.say(ROOM, "before")).position();
    Position end = ((Notice.Accepted) host.say(ROOM, "first")).position();
    var old = new Span(ROOM, join, end, 1, false, false);
    spansAreRead.complete(true);
    chat.pastMemberships().add("ada", old).join();
    chat.pastMemberships().add("ada", Span.endingNow("hall", join, join, false)).join();
    await()
        .atMost(PATIENCE)
        .until(() -> !chat.pastMemberships().of("ada").join().value().contains(old));
    join();
    host.say(ROOM, "next");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("next")).containsExactly("Gap", "next");
  }

  /** W1151. */
  @Test
  void andOneThatBeganWhereAnOldEmptyStayHadLeftTheClient() {
    Position join = post("before");

    returnToAStayWithoutAnEndAfter(new Span(ROOM, join, join, 1, false, false));
  }

  @Test
  void alsoIfBothStaysHaveBeenPruned() {
    returnToAStayWithoutAnEndAfter(new Span(ROOM, post("before"), post("read"), 1, false, false));
  }

  /** W1012. */
  @Test
  void aNewRoomBeginsWithAGapIfItsMarkMayHaveGone() {
    storeAllMarks();

    assertThat(firstOfANewRoom()).isInstanceOf(Event.Gap.class);
  }

  @Test
  void butNotIfTheClientWasToldOfTheOldestMark() {
    Span oldest = storeAllMarks();
    laptop.left = Map.of(oldest.room(), oldest.until());

    assertThat(firstOfANewRoom()).isInstanceOf(Event.Published.class);
  }

  /** W704. */
  @Test
  void aJoinDuringTheSearchHidesNoEarlierStay() {
    join();
    postAndLeave();

    laptop.signIn(chat);
    join();
    spansAreRead.complete(true);
    host.say(ROOM, "second");

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  /** W705. */
  @Test
  void norDoesASlowSearch() {
    join();
    postAndLeave();
    join();
    host.say(ROOM, "second");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("Gap", "second");
  }

  @Test
  void aSecondSearchSparesTheGap() {
    join();
    postAndLeave();
    join();
    host.say(ROOM, "second");
    slowSearches.set(1);

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  /** W1013. */
  @Test
  void aSearchThatMayHaveMissedAStayIsRepeated() {
    join();
    postAndLeave();
    join();
    host.say(ROOM, "second");

    returnWithBlindSearches(1);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  @Test
  void alsoIfNoRoomWaitsForIt() {
    join();
    postAndLeave();

    returnWithBlindSearches(1);

    assertThat(laptop.next(Notice.class)).isEqualTo(new Notice.Left(ROOM));
  }

  @Test
  void aHomeThatStaysAwayCausesNoGap() {
    join();
    host.say(ROOM, "first");

    returnWithBlindSearches(Integer.MAX_VALUE);

    assertThat(laptop.hearUpTo("first")).containsExactly("first");
  }

  /** W769. */
  @Test
  void aStayThatEndsDuringTheSearchIsTold() {
    laptop.signIn(chat);
    join();
    postAndLeave();
    spansAreRead.complete(true);

    assertThat(laptop.next(Notice.class)).isEqualTo(new Notice.Left(ROOM));
    assertThat(laptop.events).anyMatch(Event.Published.class::isInstance);
  }

  @Test
  void aRoomOfTheSignInGetsItsLeftEvenIfItHadNoPost() {
    join();
    laptop.signIn(chat);
    phone.insist(List.of(ROOM), Request.Leave::new);
    spansAreRead.complete(true);

    assertThat(laptop.next(Notice.class)).isEqualTo(new Notice.Left(ROOM));
  }

  /**
   * W875. The leave's span is stored when the client returns, and its list follows during a page.
   */
  @Test
  void aLeaveThatRacesTheReturnCausesNoGap() {
    join();
    postAndLeave();
    Position from = ((Notice.Accepted) host.say(ROOM, "secret")).position();
    laptop.positions.put(ROOM, new Position(from.epoch(), from.offset() - 1));
    join();
    Position until = ((Notice.Accepted) host.say(ROOM, "second")).position();
    chat.pastMemberships().add("ada", Span.endingNow(ROOM, from, until, false)).join();
    phone.send(new Request.Close());
    node.whenDown(phone.session()).join();
    slowSearches.set(0);
    pagesArrive = new CompletableFuture<>();
    laptop.left = null;

    laptop.signIn(chat);
    assertThat(aPageIsRead).succeedsWithin(PATIENCE);
    slowSearches.set(1);
    chat.storedRoomsOf("ada").remove(ROOM).join();
    await().atMost(PATIENCE).until(() -> slowSearches.get() <= 0);
    pagesArrive.complete(true);
    spansAreRead.complete(true);

    assertThat(laptop.hearUpTo("second")).containsExactly("second");
  }

  private Node withSlowPages(Node real) {
    Detour.Change late =
        read ->
            ((CompletableFuture<?>) read.call())
                .thenCompose(
                    page -> {
                      var held = pagesArrive.thenApply(_ -> page);
                      aPageIsRead.complete(true);
                      return held;
                    });
    Detour.Change room = get -> Detour.of(EntityTopic.class, get.call(), "history", late);
    return Detour.of(
        Node.class,
        real,
        "durableTopics",
        rooms -> Detour.of(EntityTopics.class, rooms.call(), "get", room));
  }

  private Node withSlowSpans() {
    Detour.Change late =
        read ->
            blindSearches.getAndDecrement() > 0
                ? CompletableFuture.completedFuture(new Agreed<>(Set.of(), false))
                : slowSearches.getAndDecrement() <= 0
                    ? read.call()
                    : ((CompletableFuture<?>) read.call())
                        .thenCombine(spansAreRead, (spans, _) -> spans);
    State state =
        Detour.of(
            State.class,
            node.state(),
            "set",
            set -> Detour.of(SharedSet.class, set.call(), "readAgreed", late));
    return Detour.of(Node.class, node, "state", _ -> state);
  }

  private void returnToAStayWithoutAnEndAfter(Span seen) {
    var missed = new Span(ROOM, seen.until(), seen.until(), 2, false, true);
    spansAreRead.complete(true);
    SharedSet<Span> spans = node.state().set("left/ada", Span.class);
    spans.add(seen).join();
    spans.add(missed).join();
    chat.pastMemberships()
        .add("ada", Span.endingNow("hall", seen.from(), seen.from(), false))
        .join();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                spans.read().join().stream()
                    .noneMatch(
                        it -> it.room().equals(ROOM) && it.mayHavePosts() && !it.isRemoval()));
    post("missed");
    join();
    post("next");
    laptop.left = Map.of(ROOM, seen.until());

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("next")).containsExactly("Gap", "next");
  }

  /** Returns the oldest. */
  private Span storeAllMarks() {
    List<Span> marks =
        IntStream.rangeClosed(1, 600)
            .mapToObj(
                i -> new Span("room " + i, new Position(1, 1), new Position(1, 2), i, true, false))
            .toList();
    SharedSet<Span> spans = node.state().set("left/ada", Span.class);
    marks.stream().map(it -> spans.add(it).outcome()).toList().forEach(CompletableFuture::join);
    return marks.getFirst();
  }

  private Event<Post> firstOfANewRoom() {
    spansAreRead.complete(true);
    join();
    post("next");
    laptop.signIn(chat);
    return await()
        .atMost(PATIENCE)
        .until(
            () -> laptop.events.stream().filter(it -> it.topic().equals(ROOM)).findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  private Position post(String text) {
    return ((Notice.Accepted) host.say(ROOM, text)).position();
  }

  private void returnAfterAnImportedStay() {
    chat.enroll("ada", ROOM).join();
    postAndLeave();
    host.say(ROOM, "secret");
    spansAreRead.complete(true);
    laptop.signIn(chat);
    laptop.next(Notice.Left.class);
  }

  private void returnWithBlindSearches(int count) {
    spansAreRead.complete(true);
    blindSearches.set(count);
    laptop.signIn(chat);
  }

  private void join() {
    phone.insist(List.of(ROOM), Request.Join::new);
  }

  private void postAndLeave() {
    host.say(ROOM, "first");
    phone.hearUpTo("first");
    phone.insist(List.of(ROOM), Request.Leave::new);
  }
}
