package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.forwarder.ForwarderMessage;
import dev.troupe.tidewire.lease.Lapses;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W957. Ada's laptop stays connected, and its node does not hear of her stay in a room. */
class UnheardStayTest {
  private final Household home = new Household();
  private final Chat chat = home.chat;
  private final Person laptop;

  /** A stay that had ended before the laptop was new is never told. */
  UnheardStayTest() {
    stayWith("old");
    laptop = new Person(chat, "ada");
  }

  @AfterEach
  void stop() {
    home.close();
  }

  @Test
  void itIsToldWhenOnlyItsEndIsHeard() {
    assertThatItIsToldAfter(() -> hear(new Effect.Out(ROOM, null, false)));
  }

  @Test
  void orOnlyItsVersion() {
    assertThatItIsToldAfter(() -> hear(null));
  }

  @Test
  void andAfterACut() {
    assertThatItIsToldAfter(
        () -> chat.parts().forwarders().start("ada").send(new ForwarderMessage.CutOff()));
  }

  @Test
  void andAfterACrashOfTheForwarder() {
    assertThatItIsToldAfter(() -> home.node.kill(chat.parts().forwarders().start("ada")));
  }

  @Test
  void andUnderANewLease() {
    assertThatItIsToldAfter(() -> Lapses.beginAnew(chat.parts().leases(), "ada"));
  }

  @Test
  void itComesOnceAndBeforeALaterStay() {
    stayWith("first");
    stayWith("second");
    home.post("secret");
    laptop.insist(List.of(ROOM), Request.Join::new);
    home.post("third");

    assertThat(laptop.hearUpTo("third")).containsExactly("first", "second", "third");
  }

  /** W1010. */
  @Test
  void oneWithoutAnEndThatBeganWhereTheClientHadLeftGetsAGap() {
    laptop.insist(List.of(ROOM), Request.Join::new);
    Position last = home.post("first");
    laptop.insist(List.of(ROOM), Request.Leave::new);

    home.writeUnheard(new Effect.In(ROOM, last), new Effect.Out(ROOM, null, false));
    Lapses.beginAnew(chat.parts().leases(), "ada");

    laptop.next(Notice.Left.class);
    assertThat(laptop.takeHeard()).containsExactly("first", "Gap");
  }

  @Test
  void noPostFromAfterAnUnheardEndComesUnderANewLease() {
    laptop.insist(List.of(ROOM), Request.Join::new);
    home.writeUnheard(new Effect.Out(ROOM, home.post("first"), true));
    home.readsEnd = new CompletableFuture<>();

    Lapses.beginAnew(chat.parts().leases(), "ada");
    home.post("secret");
    await()
        .atMost(Person.PATIENCE)
        .until(() -> laptop.events.stream().anyMatch(Event.Suspended.class::isInstance));
    home.readsEnd.complete(true);

    laptop.next(Notice.Left.class);
    assertThat(laptop.takeHeard()).containsExactlyInAnyOrder("first", "Suspended");
  }

  @Test
  void aSessionThatLearnsOfALeaveAndTheNextJoinAfterACutKeepsItsPosition() {
    laptop.insist(List.of(ROOM), Request.Join::new);
    Position last = home.post("first");
    laptop.hearUpTo("first");

    home.writeUnheard(new Effect.Out(ROOM, last, false), new Effect.In(ROOM, last));
    chat.parts().forwarders().start("ada").send(new ForwarderMessage.CutOff());
    laptop.next(Notice.SignedIn.class);
    home.post("second");

    assertThat(laptop.hearUpTo("second")).filteredOn(it -> !it.equals("Suspended")).hasSize(1);
    assertThat(laptop.notices).noneMatch(UnheardStayTest::isALeave);
  }

  @Test
  void norIsOneWithoutAPositionToldOfAnEmptyStayThen() {
    Position first = home.post("secret");
    home.writeUnheard(
        new Effect.In(ROOM, first),
        new Effect.Out(ROOM, first, false),
        new Effect.In(ROOM, home.post("secret")));
    chat.parts().forwarders().start("ada").send(new ForwarderMessage.CutOff());
    home.post("next");

    assertThat(laptop.hearUpTo("next")).containsExactly("next");
    assertThat(laptop.notices).noneMatch(UnheardStayTest::isALeave);
  }

  private static boolean isALeave(Notice notice) {
    return notice instanceof Notice.Left || notice instanceof Notice.Rejoined;
  }

  @Test
  void oneThatWasNotInterruptedTellsThemApart() {
    laptop.insist(List.of(ROOM), Request.Join::new);
    Position last = home.post("first");
    laptop.hearUpTo("first");

    home.writeUnheard(new Effect.Out(ROOM, last, false), new Effect.In(ROOM, last));
    hear(null);
    assertThat(laptop.next(Notice.class)).isInstanceOf(Notice.Left.class);
    home.post("second");

    assertThat(laptop.hearUpTo("second")).containsOnlyOnce("second").doesNotContain("first", "Gap");
  }

  private void assertThatItIsToldAfter(Runnable interruption) {
    stayWith("first");
    home.post("secret");

    interruption.run();

    laptop.next(Notice.Left.class);
    assertThat(laptop.takeHeard()).containsExactly("first");
  }

  private void hear(@Nullable Effect effect) {
    Stays latest = chat.parts().memberships().read("ada").join();
    chat.parts().forwarders().onChange(new Revision("ada", latest.era(), latest.version(), effect));
  }

  private void stayWith(String text) {
    home.writeUnheard(
        new Effect.In(ROOM, home.post("secret")), new Effect.Out(ROOM, home.post(text), false));
  }
}
