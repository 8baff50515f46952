package dev.troupe.process.runtime;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Labelled;
import dev.troupe.process.spi.OutboxEntry;
import dev.troupe.process.spi.UnstartedProcess;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.time.ProcessTiming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The outbox by itself. The test stands in for the look-ups. */
class SenderOutboxTest {
  @AutoClose private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final List<Receiver> receivers = IntStream.range(0, 4).mapToObj(Receiver::new).toList();
  private final Receiver first = receivers.getFirst();
  private final List<ByName> waiting = new CopyOnWriteArrayList<>();
  private final List<Reason> drops = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachReceiverGetsAllOnceAndInOrderWhicheverLookUpEndsFirst(int seed) {
    var random = new Random(seed);
    List<List<Object>> expected =
        receivers.stream().<List<Object>>map(_ -> new ArrayList<>()).toList();
    var members = new CompletableFuture<List<Pid<Object>>>();
    List<Pid<Object>> all = receivers.stream().map(receiver -> receiver.pid).toList();
    CompletableFuture<Reason> down =
        run(
            self -> {
              for (int number = 0; number < 300; number++) {
                int to = random.nextInt(receivers.size());
                int way = random.nextInt(12);
                switch (way) {
                  case 0 -> self.sendAll(all, number);
                  case 1 -> engine.sendLater(members, number, false, RuntimeException::new);
                  case 2 -> new ByName(receivers.get(to), false, number).send();
                  case 3, 4, 5, 6 -> new ByName(receivers.get(to), true, number).send();
                  default -> all.get(to).send(number);
                }
                for (List<Object> each : way < 2 ? expected : List.of(expected.get(to))) {
                  each.add(number);
                }
              }
            });

    List<Runnable> lookUps = new ArrayList<>(List.of(() -> members.complete(all)));
    waiting.forEach(entry -> lookUps.add(entry::find));
    Collections.shuffle(lookUps, random);
    lookUps.forEach(Runnable::run);
    testbed.settle();

    assertThat(receivers).map(receiver -> receiver.heard).isEqualTo(expected);
    assertThat(down).isCompletedWithValue(Reason.NORMAL);
    assertThat(engine.outboxBytes()).isZero();
  }

  @Test
  void anEntryForAnEntityHoldsBackOnlyWhatIsForThatEntity() {
    var _ =
        run(
            _ -> {
              new ByName(first, true, 1).send();
              receivers.forEach(receiver -> receiver.pid.send(2));
            });

    assertThat(receivers).map(receiver -> receiver.heard.size()).containsExactly(0, 1, 1, 1);
  }

  @Test
  void oneThatMayBeForAnybodyHoldsBackAll() {
    var _ =
        run(
            _ -> {
              new ByName(first, false, 1).send();
              receivers.forEach(receiver -> receiver.pid.send(2));
            });

    assertThat(receivers).allMatch(receiver -> receiver.heard.isEmpty());
  }

  @Test
  void aProcessThatHasEndedDiesWhenItsTimeIsUpAndSendsWhatItCan() {
    CompletableFuture<Reason> down =
        run(
            _ -> {
              new ByName(first, true, 1).send();
              first.pid.send(2);
            });

    testbed.advance(ProcessTiming.AFTER_THE_END.minusMillis(1));
    assertThat(down).isNotDone();
    testbed.advance(ofMillis(1));
    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(down).isCompletedWithValue(Reason.SENDS_DROPPED);
    assertThat(drops).containsExactly(Reason.NO_CONNECTION);
    assertThat(first.heard).containsExactly(2);
  }

  @Test
  void ifTransientItStaysDownButAProcessThatDiesOfItsLinkDoesNot() {
    Pid<Object> linked = engine.spawn((Behavior<Object>) (_, _) -> {});
    CompletableFuture<Reason> linkedDown = engine.whenDown(linked);
    CompletableFuture<Reason> down =
        run(
            self -> {
              self.link(linked);
              new ByName(first, true, 1).send();
            });

    testbed.advance(ProcessTiming.AFTER_THE_END);

    assertThat(down.resultNow()).isEqualTo(Reason.SENDS_DROPPED);
    assertThat(Restart.TRANSIENT.test(down.resultNow())).isFalse();
    assertThat(Restart.TRANSIENT.test(linkedDown.resultNow())).isTrue();
  }

  @Test
  void aHolderOnTheSendersNodeIsToldOfTheDropAndABystanderOfTheEnd() {
    Receiver bystander = receivers.getLast();
    var _ =
        run(
            self -> {
              self.sendAll(List.of(first.pid, bystander.pid), self.pid());
              new ByName(first, true, 1).send();
            });

    testbed.advance(ProcessTiming.AFTER_THE_END);

    assertThat(first.heard).containsExactly(Reason.NO_CONNECTION);
    assertThat(bystander.heard).containsExactly(Reason.SENDS_DROPPED);
  }

  /** N750. */
  @ParameterizedTest
  @EnumSource(names = {"SHUTDOWN", "KILLED", "NO_CONNECTION", "NAME_LOST"})
  void whatWaitsOutlivesASenderThatIsEndedFromOutside(Reason.Standard reason) {
    Pid<Object> sender = watchedSenderWithAWaitingMessage();

    if (reason == Reason.KILLED) {
      engine.kill(sender);
    } else {
      engine.exit(sender, reason);
    }
    testbed.settle();
    assertThat(engine.isAlive(sender)).isFalse();
    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly(1, 2, reason);
  }

  @Test
  void itsDropIsSignalledInTimeIfItCannotLeave() {
    engine.exit(watchedSenderWithAWaitingMessage(), Reason.SHUTDOWN);
    testbed.settle();

    testbed.advance(ProcessTiming.AFTER_THE_END);

    assertThat(first.heard).containsExactly(Reason.NO_CONNECTION, 2);
    assertThat(engine.outboxBytes()).isZero();
  }

  @Test
  void nothingLeavesOnceSuchASenderHasLostItsName() {
    Pid<Object> sender = watchedSenderWithAWaitingMessage();
    engine.kill(sender);
    testbed.settle();

    engine.evict(sender, Reason.NAME_LOST);
    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly(Reason.KILLED);
    assertThat(engine.outboxBytes()).isZero();
  }

  @Test
  void nothingLeavesForASenderThatHasLostItsName() {
    var isLost = new CompletableFuture<Reason>();
    CompletableFuture<Reason> down =
        run(
            self -> {
              engine.attach(self.pid(), new Lease(isLost));
              new ByName(first, true, 1).send();
            });

    isLost.complete(Reason.NAME_LOST);
    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(down).isCompletedWithValue(Reason.NAME_LOST);
    assertThat(first.heard).isEmpty();
    assertThat(engine.outboxBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSenderIsHeldBackUntilItsEntriesLeaveOrAreExcused(boolean areExcused) {
    var sent = new AtomicInteger();
    Bytes row = Bytes.copyOf(new byte[64 << 10]);
    var _ =
        run(
            _ -> {
              for (; sent.get() < 8; sent.incrementAndGet()) {
                new ByName(first, true, row).send();
                engine.outboxOfCaller().pace();
              }
            });
    assertThat(sent).hasValue(4);

    Consumer<ByName> relief = areExcused ? ByName::excuse : ByName::find;
    waiting.getFirst().outbox().update(() -> waiting.forEach(relief));
    testbed.settle();

    assertThat(sent).hasValue(8);
  }

  @Test
  void callbacksOnTroupesThreadsAreOneSender() throws InterruptedException {
    engine.execute(() -> new ByName(first, true, 1).send());
    testbed.settle();
    Thread.ofPlatform().start(OwnThreads.marked(() -> first.pid.send(2))).join();
    first.pid.send("from the test's thread");

    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly("from the test's thread", 1, 2);
  }

  /** N134. */
  @Test
  void aCallbackThatSendsByARegisteredNameHoldsUpNoOther() {
    engine.execute(() -> List.of(1, 2).forEach(it -> new ByName(first, false, it).send()));
    testbed.settle();
    engine.execute(() -> receivers.getLast().pid.send("aside"));
    testbed.settle();
    assertThat(receivers.getLast().heard).containsExactly("aside");

    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly(1, 2);
    assertThat(engine.outboxBytes()).isZero();
  }

  @Test
  void aCallbacksSendByPidStaysBehindItsSendByARegisteredName() {
    engine.execute(
        () -> {
          new ByName(first, false, 1).send();
          first.pid.send(2);
        });
    testbed.settle();

    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly(1, 2);
  }

  @Test
  void soDoesALaterCallbacksToTheSameReceiver() {
    var other = receivers.getLast();
    engine.execute(
        () -> {
          new ByName(first, false, 1).send();
          first.pid.send(2);
        });
    testbed.settle();
    engine.execute(
        () -> {
          first.pid.send(3);
          other.pid.send("aside");
        });
    testbed.settle();
    assertThat(other.heard).containsExactly("aside");
    waiting.forEach(ByName::find);
    testbed.settle();

    assertThat(first.heard).containsExactly(1, 2, 3);
    assertThat(engine.outboxBytes()).isZero();
  }

  @Test
  void aCallbacksSendsKeepTheirOrderHoweverTheirNamesAreFoundOrDropped() {
    var random = new Random(134);
    for (int round = 0; round < 200; round++) {
      var sent = new ArrayList<Object>();
      var byName = new LinkedHashMap<ByName, Integer>();
      engine.execute(
          () -> {
            for (int number = 0; number < 8; number++) {
              sent.add(number);
              if (random.nextBoolean()) {
                var entry = new ByName(first, false, number);
                byName.put(entry, number);
                entry.send();
              } else {
                first.pid.send(number);
              }
            }
          });
      testbed.settle();
      var open = new ArrayList<>(byName.keySet());
      Collections.shuffle(open, random);
      for (ByName entry : open) {
        if (random.nextInt(4) == 0) {
          sent.remove(byName.get(entry));
          entry.drop(Reason.NO_PROCESS);
        } else {
          entry.find();
        }
        testbed.settle();
      }

      assertThat(first.heard).containsExactlyElementsOf(sent);
      assertThat(engine.outboxBytes()).isZero();
      first.heard.clear();
    }
  }

  private Pid<Object> watchedSenderWithAWaitingMessage() {
    Pid<Object> sender =
        engine.spawn(
            (self, _) -> {
              first.pid.send(self.pid());
              new ByName(first, true, 1).send();
              first.pid.send(2);
            });
    sender.send("go");
    testbed.settle();
    return sender;
  }

  private CompletableFuture<Reason> run(Consumer<Context<Object>> sends) {
    Pid<Object> sender =
        engine.spawn(
            (self, _) -> {
              sends.accept(self);
              self.stop();
            });
    CompletableFuture<Reason> down = engine.whenDown(sender);
    sender.send("go");
    testbed.settle();
    return down;
  }

  private record Lease(CompletableFuture<Reason> loss) implements Attachment {
    @Override
    public Reason veto() {
      return loss.getNow(null);
    }

    @Override
    public void release(Pid<?> pid, Reason reason) {}
  }

  /** An entity. It monitors any pid that it is sent. */
  private final class Receiver implements Behavior<Object>, Attachment, Labelled {
    final List<Object> heard = new CopyOnWriteArrayList<>();
    final String name;
    final Pid<Object> pid;

    Receiver(int id) {
      name = "room/" + id;
      UnstartedProcess<Object> unstarted = engine.prepare(this, SpawnOptions.DEFAULT, this);
      pid = unstarted.pid();
      unstarted.schedule();
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Pid<?> sender) {
        self.monitor(sender);
      } else {
        heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add(down.reason());
    }

    @Override
    public String label() {
      return name;
    }

    @Override
    public String clusterName() {
      return name;
    }

    @Override
    public void release(Pid<?> dead, Reason reason) {}
  }

  private final class ByName extends OutboxEntry {
    private final Receiver to;
    private final Object message;

    ByName(Receiver to, boolean isEntitysName, Object message) {
      super(
          engine.outboxOfCaller(),
          isEntitysName ? to.name : null,
          message instanceof Bytes row ? row.length() : 16);
      this.to = to;
      this.message = message;
    }

    void send() {
      add();
      waiting.add(this);
    }

    void find() {
      outbox()
          .update(
              () -> {
                if (isUnresolved()) {
                  resolve(AnyPid.of(to.pid), false);
                }
              });
    }

    @Override
    protected void leave() {
      AnyPid.of(to.pid).deliver(message, bytes);
    }

    @Override
    protected void onDropped(Reason reason) {
      drops.add(reason);
      outbox().signalLoss(to.name);
    }
  }
}
