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
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ada's laptop returns while a home of her spans is away for good. */
class AbsentHomeTest {
  private static final String ROOM = "attic";

  private final AtomicInteger blindReads = new AtomicInteger();
  private volatile Set<String> removed = Set.of();
  private volatile Set<Span> inReach = Set.of();
  private volatile boolean answersNoLateRead;
  private volatile @Nullable Long firstReadAt;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withAHomeAway(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person phone = new Person(chat, "ada");
  private final Person laptop = new Person(chat, "ada");

  AbsentHomeTest() {
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  /** W1100. A join has only 3 s. */
  @Test
  void aNewRoomDoesNotWaitForTimeToPass() {
    awaitAQuietPast();
    stayWith("first");
    join();
    post("second");
    answersNoLateRead = true;

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  /** W1100. The laptop has read beyond the end that the leave has stored. */
  @Test
  void norDoesOneThatTheUserHasJoinedAgain() {
    awaitAQuietPast();
    chat.pastMemberships()
        .add("ada", Span.endingNow(ROOM, post("secret"), post("first"), false))
        .join();
    laptop.positions.put(ROOM, post("during the leave"));
    post("secret");
    join();
    post("second");
    answersNoLateRead = true;

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("second");
  }

  @Test
  void butAReadThatLacksARecentStayIsNotBelieved() {
    awaitAQuietPast();
    stayWith("first");
    join();
    post("second");
    blindReads.set(1);

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  /** W1013. */
  @Test
  void aNewRoomBeginsWithAGapIfAllDisksOfAStayMayHaveBeenRemoved() {
    stayWith("first");
    join();
    post("second");
    removed = Set.of("x", "y", "z");
    blindReads.set(Integer.MAX_VALUE);

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("Gap", "second");
  }

  @Test
  void butNotIfOnlyTwoHave() {
    stayWith("first");
    join();
    post("second");
    removed = Set.of("x", "y");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  /** W1101. */
  @Test
  void norIfThisNodeHasHeardOfEveryEndSinceBeforeTheyWent() {
    loseThreeNodesAfterAQuietPast();
    stayWith("first");
    join();
    post("second");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  @Test
  void unlessTheReadLacksOneOfThose() {
    loseThreeNodesAfterAQuietPast();

    aNewRoomBeginsWithAGapIfAllDisksOfAStayMayHaveBeenRemoved();
  }

  private void loseThreeNodesAfterAQuietPast() {
    awaitAQuietPast();
    long quietAt = chat.nanoTime();
    await().atMost(PATIENCE).until(() -> chat.absences().lastFewAt() - quietAt > 0);
    removed = Set.of("x", "y", "z");
  }

  /** W1150. */
  @Test
  void aSpanThatEndsAtTheClientsPositionHidesNoLaterOne() {
    returnWhileOnlyTheStayThatItHasReadIsInReach(1);

    assertThat(laptop.hearUpTo("third")).containsExactly("second", "third");
  }

  @Test
  void andIfAllDisksOfThatMayBeAwayThereIsAGap() {
    removed = Set.of("x", "y", "z");

    returnWhileOnlyTheStayThatItHasReadIsInReach(Integer.MAX_VALUE);

    assertThat(laptop.hearUpTo("third")).containsExactly("Gap", "third");
  }

  @Test
  @KnownBug(value = "W1162", race = true)
  void aClientThatLacksNothingGetsNoGapThoughOlderSpansWerePruned() {
    assertNoGapAfterAZoneIsLost(205);
  }

  @Test
  void control_itGetsNoneIfNoneWas() {
    assertNoGapAfterAZoneIsLost(1);
  }

  private void assertNoGapAfterAZoneIsLost(int stays) {
    loseThreeNodesAfterAQuietPast();
    for (int stay = 0; stay < stays; stay++) {
      join();
      laptop.positions.put(ROOM, post("read"));
      phone.hearUpTo("read");
      phone.insist(List.of(ROOM), Request.Leave::new);
    }
    laptop.left = null;

    laptop.signIn(chat);

    laptop.next(Notice.Left.class);
    assertThat(laptop.events).noneMatch(Event.Gap.class::isInstance);
  }

  private void returnWhileOnlyTheStayThatItHasReadIsInReach(int reads) {
    Span read = Span.endingNow(ROOM, post("secret"), post("first"), false);
    chat.pastMemberships().add("ada", read).join();
    laptop.positions.put(ROOM, read.until());
    laptop.left = null;
    post("secret");
    stayWith("second");
    post("secret");
    join();
    post("third");
    phone.send(new Request.Close());
    node.whenDown(phone.session()).join();
    inReach = Set.of(read);
    blindReads.set(reads);
    laptop.signIn(chat);
  }

  private void awaitAQuietPast() {
    await()
        .atMost(PATIENCE)
        .until(() -> chat.pastMemberships().areAllIn(Set.of(), "ada", chat.nanoTime()));
  }

  private void stayWith(String text) {
    join();
    post(text);
    phone.hearUpTo(text);
    phone.insist(List.of(ROOM), Request.Leave::new);
  }

  private void join() {
    phone.insist(List.of(ROOM), Request.Join::new);
  }

  private Position post(String text) {
    return ((Notice.Accepted) host.say(ROOM, text)).position();
  }

  /** Whether a series of reads could be believed by now for its length alone. */
  private boolean isLate() {
    long now = node.nanoTime();
    long first = firstReadAt instanceof Long earlier ? earlier : now;
    firstReadAt = first;
    return now - first > Memberships.OUTLASTS_A_CUT * 9 / 10;
  }

  private Node withAHomeAway() {
    Detour.Change read =
        real ->
            answersNoLateRead && isLate()
                ? new CompletableFuture<>()
                : blindReads.getAndDecrement() > 0
                    ? CompletableFuture.completedFuture(new Agreed<>(inReach, false))
                    : ((CompletableFuture<?>) real.call())
                        .thenApply(it -> new Agreed<>(((Agreed<?>) it).value(), false));
    Detour.Change set = real -> Detour.of(SharedSet.class, real.call(), "readAgreed", read);
    State spans = Detour.of(State.class, node.state(), "set", set);
    State state = Detour.of(State.class, spans, "formerHolders", _ -> removed);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
