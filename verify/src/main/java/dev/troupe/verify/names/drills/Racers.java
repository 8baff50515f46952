package dev.troupe.verify.names.drills;

import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.verify.nodes.Console;
import dev.troupe.verify.nodes.NodeProgram;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps trying to register the same names as every other node. Each reign is reported as {@code
 * reign NAME FROM UNTIL TOKEN REASON ASKED}, by a clock that all JVMs of a machine share; each
 * refusal for want of a majority as {@code refused NAME}. A new holder reports {@code holds UNTIL}.
 */
final class Racers implements NodeProgram {
  private static final long NO_TOKEN = -1;

  @Override
  public void start(Node node, Console console) {
    console.on(
        "race",
        words -> {
          for (int i = 0; i < Integer.parseInt(words.get(0)); i++) {
            var racer = new Racer(node, console, node.name("prize-" + i, String.class));
            Thread.ofVirtual().start(racer::race);
          }
          return "racing";
        });
  }

  private record Racer(Node node, Console console, Name<String> name) {
    void race() {
      while (node.isReady()) {
        var actor = new Actor(node.spawn((self, _) -> {}));
        Pid<String> pid = node.spawn(actor);
        long asked = System.nanoTime();
        switch (name.register(pid).join()) {
          case Registration.Held<String> _ -> reign(pid, actor, asked);
          case Registration.Taken<String> _ -> {}
          case Registration.NoMajority<String> _ -> console.report("refused " + name.text());
        }
        node.kill(pid);
        node.kill(actor.audience);
        node.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(10, 100)));
      }
    }

    /** Most reigns are short. Some last until a fault ends them. */
    private void reign(Pid<String> pid, Actor actor, long asked) {
      long from = System.nanoTime();
      var end = node.whenDown(pid);
      pid.send("act");
      long token = name.fencingToken(pid).exceptionally(_ -> NO_TOKEN).join();
      var random = ThreadLocalRandom.current();
      actor.stopAt =
          from + Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 6000 : 1000)).toNanos();
      console.report("holds " + actor.stopAt);
      Reason reason = end.join();
      long until = Math.max(from, actor.lastEffect.get());
      console.report(
          "reign %s %d %d %d %s %d".formatted(name.text(), from, until, token, reason, asked));
    }
  }

  /** Notes the time before each send that the runtime let through. */
  private static final class Actor implements Behavior<String> {
    final Pid<String> audience;
    final AtomicLong lastEffect = new AtomicLong(Long.MIN_VALUE);
    volatile long stopAt = Long.MAX_VALUE;

    Actor(Pid<String> audience) {
      this.audience = audience;
    }

    @Override
    public void onMessage(Context<String> self, String cue) {
      long now = System.nanoTime();
      audience.send(cue);
      lastEffect.set(now);
      if (now < stopAt) {
        self.sendAfter(Duration.ofMillis(5), cue);
      } else {
        self.stop();
      }
    }
  }
}
