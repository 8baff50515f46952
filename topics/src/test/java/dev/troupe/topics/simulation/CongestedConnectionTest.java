package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.topics.From;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** T3. Other processes keep the connection from a topic's owner to a subscribing node busy. */
class CongestedConnectionTest {
  private static final int OWNER = 0;
  private static final int FAR = 1;
  private static final int SECONDS = 40;

  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final List<String> plainMessages = new ArrayList<>();

  @Test
  @KnownBug("T3")
  void aLiveSubscriberGetsAnAcceptedPostOrIsToldWithinTenSeconds() {
    postWhileOthersSend(64);
  }

  @Test
  void control_withoutOtherSenders() {
    postWhileOthersSend(0);
  }

  private void postWhileOthersSend(int senders) {
    cluster.place("lobby", OWNER);
    List<String> far = cluster.subscribeAndAwait(FAR, "lobby", From.now());
    cluster.subscribeAndAwait(OWNER, "lobby", From.now());
    cluster.subscribeAndAwait(2, "lobby", From.now());
    Pid<String> sink = sinkSeenFromTheOwner();
    CompletableFuture<Reason> lost = cluster.processes(OWNER).whenDown(sink);
    // With this delay the connection carries some tens of megabytes a second.
    cluster.simulation().network().delay(cluster.nodes.machine(FAR), ofMillis(50));
    String bulk = "x".repeat(64_000);
    for (int i = 0; i < senders; i++) {
      Script<Object> sender =
          self -> {
            while (true) {
              sink.send(bulk);
            }
          };
      cluster.processes(OWNER).spawn(sender);
    }

    for (int second = 0; second < SECONDS; second++) {
      String text = "post" + second;
      cluster.post(OWNER, "lobby", text);
      cluster.nodes.run(OWNER, _ -> sink.send(text));
      cluster.runFor(ofSeconds(1));

      assertThat(lost).as("the stream has not ended").isNotDone();
      if (second >= 10) {
        assertThat(plainMessages).as("plain messages get through").contains("post" + (second - 3));
        assertThat(far)
            .as("the subscriber's events, 10 s after a post was accepted")
            .containsAnyOf("post" + (second - 10), "Suspended");
      }
    }
  }

  private Pid<String> sinkSeenFromTheOwner() {
    Pid<String> sink =
        cluster
            .processes(FAR)
            .spawn(
                (_, text) -> {
                  if (text.startsWith("post")) {
                    plainMessages.add(text);
                  }
                });
    return cluster
        .node(OWNER)
        .simulated()
        .part(SimulatedProcesses.class)
        .remote()
        .pidOf(sink.node(), sink.number());
  }
}
