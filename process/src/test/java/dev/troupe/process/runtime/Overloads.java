package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Overloads a node that has a JVM of its own, for {@link OverloadTest}. It throws unless a
 * bystander keeps answering and every receiver either gets all its messages or is reported dead.
 */
final class Overloads {
  enum Kind {
    SLOW_RECEIVER,
    MANY_FULL_MAILBOXES,
    HUGE_MESSAGES,
    SELF_FLOOD
  }

  record Ping(Pid<String> replyTo) {}

  record Post(long sequence, Bytes body) {}

  private record Receiver(Pid<Post> pid, AtomicLong got, CompletableFuture<Reason> end) {}

  private final Engine engine = Engine.start(EngineSettings.named("overloaded"));
  private final CountDownLatch unblock = new CountDownLatch(1);

  public static void main(String[] arguments) throws Exception {
    new Overloads().run(Kind.valueOf(arguments[0]));
  }

  private void run(Kind kind) throws Exception {
    Pid<Ping> bystander = engine.spawn((_, ping) -> ping.replyTo().send("pong"));
    var over = new AtomicBoolean();
    CompletableFuture<Void> pinging =
        CompletableFuture.runAsync(
            () -> {
              do {
                bystander.call(Ping::new, Duration.ofSeconds(5));
                engine.sleep(Duration.ofMillis(1));
              } while (!over.get());
            });
    switch (kind) {
      case SLOW_RECEIVER -> flood(1, MailboxLimit.DEFAULT, 20_000_000, 100);
      case MANY_FULL_MAILBOXES -> flood(10_000, new MailboxLimit(1000, 1 << 20), 999, 100);
      case HUGE_MESSAGES -> flood(12, MailboxLimit.DEFAULT, 6, 20 << 20);
      case SELF_FLOOD -> floodItself();
    }
    over.set(true);
    pinging.get(30, TimeUnit.SECONDS);
    engine.close();
  }

  private void flood(int count, MailboxLimit limit, int messages, int bytes) throws Exception {
    List<Receiver> receivers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var got = new AtomicLong();
      Behavior<Post> stuck =
          (_, post) -> {
            unblock.await();
            require(post.sequence() == got.getAndIncrement(), "a gap without a signal");
          };
      Pid<Post> pid = engine.spawn(stuck, SpawnOptions.DEFAULT.withMailbox(limit));
      receivers.add(new Receiver(pid, got, engine.whenDown(pid)));
    }
    byte[] body = new byte[bytes];
    Pid<Object> sender =
        engine.spawn(
            Script.of(
                self -> {
                  self.receive(Duration.ofMinutes(1));
                  for (int sequence = 0; sequence < messages; sequence++) {
                    for (Receiver receiver : receivers) {
                      receiver.pid().send(new Post(sequence, Bytes.copyOf(body)));
                    }
                  }
                }));
    require(runToEnd(sender) == Reason.NORMAL, "the sender was harmed");
    unblock.countDown();
    require(engine.awaitQuiet(Duration.ofMinutes(1)), "the receivers did not finish");
    for (Receiver receiver : receivers) {
      require(
          receiver.got().get() == messages
              || receiver.end().get(5, TimeUnit.SECONDS) == Reason.MAILBOX_OVERFLOW,
          "a loss without a signal");
    }
    require(count == 1 || receivers.stream().anyMatch(r -> !r.end().isDone()), "all were killed");
    require(engine.counts().mailboxBytes() == 0, "the budget leaks");
  }

  private void floodItself() throws Exception {
    Pid<Object> flooder =
        engine.spawn(
            (self, _) -> {
              self.pid().send(Bytes.copyOf(new byte[4000]));
              self.pid().send(Bytes.copyOf(new byte[4000]));
            });
    require(runToEnd(flooder) == Reason.MAILBOX_OVERFLOW, "it did not overflow");
  }

  private Reason runToEnd(Pid<Object> pid) throws Exception {
    CompletableFuture<Reason> end = engine.whenDown(pid);
    pid.send("go");
    return end.get(2, TimeUnit.MINUTES);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new AssertionError(otherwise);
    }
  }
}
