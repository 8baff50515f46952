package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Left;
import dev.troupe.tidewire.chat.Notice.Members;
import dev.troupe.tidewire.chat.Notice.Online;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import dev.troupe.tidewire.chat.session.Change;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The service on one node. Each test has its own users and rooms. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChatTest {
  private static final RestartLimit LIMIT = new RestartLimit(3, Duration.ofSeconds(1));

  private final Map<String, CompletableFuture<Boolean>> permissions = new ConcurrentHashMap<>();
  private final Queue<String> archive = new ConcurrentLinkedQueue<>();
  private final Set<String> muted = ConcurrentHashMap.newKeySet();
  private final Node node = startNode();
  private final Chat chat = new Chat(node, LIMIT, new Rules());

  private final class Rules implements Hooks {
    @Override
    public CompletableFuture<Boolean> mayJoin(String user, String room) {
      return permissions.getOrDefault(room, Hooks.none().mayJoin(user, room));
    }

    @Override
    public boolean mayPost(String room, Post post) {
      return !post.text().equals("rude") && !muted.contains(post.author());
    }

    @Override
    public void onPublished(String room, Position position, Post post) {
      if (room.equals("archived")) {
        archive.add(post.text());
      }
    }
  }

  @AfterAll
  void stop() {
    node.close();
  }

  @Test
  void aPostReachesEverySessionOfEveryMemberAndItsPosterIsTold() {
    Person ada = person("ada", "lobby");
    Person phone = person("bob", "lobby");
    Person laptop = person("bob", "lobby");
    Position at = ((Accepted) ada.say("lobby", "hello")).position();
    long time = chat.history("lobby", null, 1, null).join().messages().getFirst().timeMillis();
    var said = new Event.Published<>("lobby", at, null, new Post("ada", "hello", 7), time);
    await().until(() -> phone.events.contains(said) && laptop.events.contains(said));
    ada.send(new Request.ListMembers(1, "lobby"));
    assertThat(ada.next(Members.class).users()).containsExactlyInAnyOrder("ada", "bob");
  }

  @Test
  void onlyMembersMayPost() {
    Person cy = person("cy", "club");
    cy.send(new Request.Leave(1, "club"));
    cy.next(Left.class);
    cy.next(Done.class);
    assertThat(cy.say("club", "hello")).isEqualTo(new Refused(7, Refusal.NOT_IN_ROOM));
    cy.send(new Request.Join(2, "a\0b"));
    assertThat(cy.next(Refused.class).why()).isEqualTo(Refusal.BAD_NAME);
  }

  @Test
  void aRevisionThatComesAgainTakesBackNeitherAJoinNorALeave() {
    Person host = person("rex", "stay", "gone");
    Person rae = person("rae", "gone");
    rae.insist(List.of("stay"), Request.Leave::new);
    rae.insist(List.of("stay"), Request.Join::new);
    rae.insist(List.of("gone"), Request.Leave::new);
    host.say("gone", "not for outsiders");
    host.say("stay", "first");
    assertThat(rae.hearUpTo("first")).containsExactly("first");

    Objects.requireNonNull(chat.parts().forwarders().heardOf("rae"))
        .revisions()
        .reversed()
        .forEach(chat.parts().forwarders()::onChange);
    host.say("gone", "not for outsiders");
    host.say("stay", "second");

    assertThat(rae.hearUpTo("second")).containsExactly("second");
    assertThat(rae.notices).isEmpty();
  }

  @Test
  void aChangeThatTheUserHasNotMadeItselfTakesEffectToo() {
    Person sam = person("sam", "old");
    chat.backend().removeMember("sam", "old", PATIENCE).join();
    assertThat(((Left) sam.next(Notice.class)).room()).isEqualTo("old");
    sam.events.clear();
    chat.preload("sam", "new").join();
    await().until(() -> sam.events.stream().anyMatch(Event.Live.class::isInstance));
  }

  @Test
  void aRoomsCrashShowsNoGapAndItsNumbersGoOn() {
    Person di = person("di", "attic");
    long before = number(di.say("attic", "before"));
    kill(chat.room("attic").start().join());
    assertThat(number(di.say("attic", "after"))).isEqualTo(before + 1);
    assertThat(di.hearUpTo("after")).containsExactly("before", "after");
  }

  @Test
  void aRoomThatKeepsCrashingIsTriedAgainAfterARest() {
    Person ed = person("ed", "cellar");
    for (int crash = 0; crash < 6; crash++) {
      String text = "post " + crash;
      await().atMost(PATIENCE).until(() -> ed.say("cellar", text, text) instanceof Accepted);
      assertThat(ed.hearUpTo(text)).containsOnlyOnce(text).isSubsetOf(text, "Suspended");
      kill(chat.room("cellar").whereIs().join().orElseThrow());
    }
  }

  @Test
  void aRestartedClerkAndForwarderFindTheRoomsAndTheSessionsMissNothing() {
    Person flo = person("flo", "garden");
    Person fay = person("fay", "garden");
    node.kill(chat.user("flo").start().join());
    node.kill(chat.forwarder("flo").orElseThrow());
    fay.say("garden", "meanwhile");
    flo.send(new Request.Join(1, "shed"));

    assertThat(flo.next(Notice.class)).isEqualTo(new Done(1));
    fay.say("garden", "later");
    assertThat(flo.hearUpTo("later")).containsExactly("meanwhile", "later");
  }

  @Test
  void aForwarderThatStaysAwayInterruptsItsSessionsWhichThenCatchUp() {
    // A forwarder that has crashed twice is given up, and rests for longer than its sessions wait.
    try (Node other = startNode()) {
      var service = new Chat(other, new RestartLimit(1, Duration.ofMillis(4500)));
      Person max = new Person(service, "max", "loft");
      Person mo = new Person(service, "mo", "loft");
      for (int crash = 0; crash < 2; crash++) {
        max.send(new Request.Join(1, "loft"));
        max.next(Done.class);
        other.kill(service.forwarder("max").orElseThrow());
      }
      mo.say("loft", "meanwhile");

      assertThat(max.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.KILLED));
      assertThat(((Notice.SignedIn) max.next(Notice.class)).rooms()).containsExactly("loft");
      assertThat(max.hearUpTo("meanwhile")).containsExactly("meanwhile");
    }
  }

  @Test
  void aClientThatStopsReadingHarmsNobodyAndItsNextSessionCatchesUp() {
    Person gus = person("gus", "hall");
    Person stuck = person("hal", "hall");
    stuck.reading = new CompletableFuture<>();
    List<String> texts = IntStream.range(0, 5000).mapToObj(i -> "post " + i).toList();
    for (String text : texts) {
      gus.say("hall", text);
      assertThat(gus.hearUpTo(text)).containsExactly(text);
    }
    assertThat(stuck.failure).succeedsWithin(PATIENCE).isEqualTo(Reason.MAILBOX_OVERFLOW);
    stuck.reading.complete(null);
    assertThat(stuck.hearUpTo(texts.getLast())).isEqualTo(texts);
  }

  @Test
  void aSessionThatCrashesTellsItsClientItself() {
    Person xi = person("xi", "nook");

    xi.session().send(new Change.Expired("a change that it never began"));

    assertThat(xi.next(Notice.Interrupted.class).reason()).isInstanceOf(Reason.Crashed.class);
    assertThat(((Notice.SignedIn) xi.next(Notice.class)).rooms()).containsExactly("nook");
  }

  @Test
  void joiningAgainMovesNothingButLeavingAndJoiningDoes() {
    Person host = person("nat", "salon");
    Person away = person("ned", "salon");
    close(away);
    host.say("salon", "owed");
    Person other = person("ned", "salon");
    away.signIn(chat);
    assertThat(away.hearUpTo("owed")).containsExactly("owed");

    close(away);
    other.send(new Request.Leave(1, "salon"));
    other.next(Done.class);
    var outside = (Accepted) host.say("salon", "not for outsiders");
    other.send(new Request.Join(2, "salon"));
    other.next(Done.class);
    host.say("salon", "welcome back");
    away.signIn(chat);
    assertThat(away.hearUpTo("welcome back")).containsExactly("welcome back");
    assertThat(away.next(Notice.Rejoined.class).position()).isEqualTo(outside.position());
  }

  @Test
  void joiningAgainAndAgainStoresNoMoreAndMore() {
    Person uma = person("uma", "wing");
    Position first = chat.roomsOf("uma").join().get("wing");
    for (int i = 0; i < 10; i++) {
      uma.say("wing", "post " + i);
      uma.send(new Request.Join(i, "wing"));
      assertThat(uma.next(Notice.class)).isEqualTo(new Done(i));
    }
    assertThat(chat.roomsOf("uma").join()).containsExactly(Map.entry("wing", first));
  }

  @Test
  void aLeaveDoesNotOvertakeASlowJoin() {
    Person oz = person("oz");
    var permission = new CompletableFuture<Boolean>();
    permissions.put("slow", permission);
    oz.send(new Request.Join(1, "slow"));
    oz.send(new Request.Leave(2, "slow"));
    oz.send(new Request.Join(3, "quick"));
    assertThat(oz.next(Answer.class)).isEqualTo(new Done(3));
    permission.complete(true);

    assertThat(List.of(oz.next(Answer.class), oz.next(Answer.class)))
        .containsExactly(new Done(1), new Done(2));
    assertThat(chat.roomsOf("oz").join()).containsOnlyKeys("quick");
  }

  @Test
  void aJoinThatHasBeenGivenUpDoesNotTakeEffectLater() {
    Person pia = person("pia");
    var permission = new CompletableFuture<Boolean>();
    permissions.put("late", permission);
    pia.send(new Request.Join(1, "late"));
    assertThat(pia.next(Answer.class)).isEqualTo(new Refused(1, Refusal.UNAVAILABLE));
    permission.complete(true);
    pia.send(new Request.Join(2, "later"));
    pia.next(Done.class);

    assertThat(chat.roomsOf("pia").join()).containsOnlyKeys("later");
  }

  @Test
  void aChangeIsAnsweredAlthoughItsSessionIsHeldUpBeyondItsPlaceInLine() {
    Person una = person("una");
    una.reading = new CompletableFuture<Boolean>();

    una.send(new Request.Join(1, "landing"));
    await().during(ChangeQueue.ANSWER_WITHIN.plusSeconds(1)).until(una.notices::isEmpty);
    una.reading.complete(null);

    assertThat(una.next(Answer.class).tag()).isEqualTo(1);
  }

  /** W34. */
  @Test
  void theRetryOfAPublishedPostIsAcceptedThoughItsAuthorMayPostNoMore() {
    Person loud = person("loud", "library");
    var first = (Notice.Accepted) loud.say("library", "hello", "key");
    muted.add("loud");

    assertThat(loud.say("library", "hello", "key"))
        .isEqualTo(new Notice.Accepted(7, first.position(), true));
    assertThat(loud.say("library", "hello", "other")).isEqualTo(new Refused(7, Refusal.FORBIDDEN));
  }

  @Test
  void hooksDecideWhoJoinsAndPostsAndSeeEachPostOnce() {
    Person quin = person("quin", "archived");
    permissions.put("private", CompletableFuture.completedFuture(false));
    quin.send(new Request.Join(1, "private"));
    assertThat(quin.next(Answer.class)).isEqualTo(new Refused(1, Refusal.FORBIDDEN));
    assertThat(quin.say("archived", "rude")).isEqualTo(new Refused(7, Refusal.FORBIDDEN));
    quin.say("archived", "first", "key");
    quin.say("archived", "first", "key");
    quin.say("archived", "second");

    assertThat(quin.hearUpTo("second")).containsExactly("first", "second");
    await().untilAsserted(() -> assertThat(archive).containsExactly("first", "second"));
  }

  @Test
  void aPostThatHasWaitedTooLongIsRefused() {
    Person ida = person("ida", "porch");
    ida.send(new Request.Say(1, "porch", "stale", null, node.nanoTime() - 2_000_000_000L));
    assertThat(ida.next(Refused.class).why()).isEqualTo(Refusal.OVERLOADED);
  }

  @Test
  void presenceFollowsSessions() {
    Person jo = person("jo");
    jo.send(new Request.Watch("kim"));
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 0));
    Person kim = person("kim");
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 1));
    close(kim);
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 0));
  }

  @Test
  void aDrainDismissesEveryClientButNotAllAtOnce() {
    try (Node leaving = startNode()) {
      var service = new Chat(leaving, LIMIT);
      var people = IntStream.range(0, 200).mapToObj(i -> new Person(service, "user " + i)).toList();
      long began = System.nanoTime();

      leaving.drain().join();

      await().until(() -> people.stream().allMatch(person -> person.dismissedAt.isDone()));
      assertThat(people.stream().map(person -> person.dismissedAt.join() - began))
          .filteredOn(nanos -> nanos < Duration.ofMillis(100).toNanos())
          .hasSizeLessThanOrEqualTo(101);
    }
  }

  @Test
  void aDrainDismissesALatecomerTooAndEndsWhenTheLastClientHasGone() {
    try (Node leaving = startNode()) {
      var service = new Chat(leaving, LIMIT);
      var early = new Person(service, "early");
      Person late = person("latecomer");

      CompletableFuture<Void> drained = leaving.drain();

      assertThat(service.takesClients()).isFalse();
      await().until(early.dismissedAt::isDone);
      var _ = service.open(late); // As if its sign-in had been under way.
      await().until(late.dismissedAt::isDone);
      assertThat(drained).isNotDone();
      List.of(early, late).forEach(person -> person.send(new Request.Close()));
      assertThat(drained).succeedsWithin(Duration.ofSeconds(1));
    }
  }

  /** N62. A single node cannot leave, so this takes the drain back as a failed leave would. */
  @Test
  void clientsAreTakenAgainOnceADrainIsUndone() {
    try (Node real = startNode()) {
      var undo = new CompletableFuture<Runnable>();
      InvocationHandler spy =
          (_, called, arguments) -> {
            if (called.getName().equals("onDrain")) {
              undo.complete(arguments.length > 1 ? (Runnable) arguments[1] : () -> {});
            }
            return called.invoke(real, arguments);
          };
      Class<?>[] types = {Node.class};
      var service =
          new Chat((Node) Proxy.newProxyInstance(Node.class.getClassLoader(), types, spy), LIMIT);
      real.drain().join();

      undo.join().run();

      assertThat(service.takesClients()).isTrue();
    }
  }

  private static Node startNode() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    return Node.builder().unsafeSingleCopy().messages(messages).start().awaitReady(PATIENCE);
  }

  /** The real thing, but for the result of one method. */
  private static <T> T answering(Class<T> type, T real, String method, Object result) {
    InvocationHandler handler =
        (_, called, arguments) ->
            called.getName().equals(method) ? result : called.invoke(real, arguments);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static long number(Answer accepted) {
    return ((Accepted) accepted).position().offset();
  }

  private Person person(String name, String... rooms) {
    return new Person(chat, name, rooms);
  }

  private void kill(Pid<?> process) {
    node.kill(process);
    node.whenDown(process).join();
  }

  private void close(Person person) {
    person.send(new Request.Close());
    assertThat(node.whenDown(person.session())).succeedsWithin(PATIENCE);
  }
}
