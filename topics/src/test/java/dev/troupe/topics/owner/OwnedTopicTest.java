package dev.troupe.topics.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.resource.Ownership;
import dev.troupe.process.NodeId;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import dev.troupe.topics.log.LogStore;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicName;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnedTopicTest {
  private final List<Object> sent = new ArrayList<>();
  private long now;
  private final Clock clock =
      new Clock(1) {
        @Override
        public long now() {
          return now;
        }
      };

  /**
   * T36. The name is invalid already, and the thread that releases it has yet to seal the topic.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayIsToldOfALossOnlyIfTheNameWasLost(boolean isLost) {
    var topic =
        new OwnedTopic(
            stub(OwnedTopic.Surroundings.class, Map.of("clock", clock)),
            stub(Ownership.class, Map.of("id", "hall", "isValid", false, "isLost", isLost)),
            null);

    topic.onMessage(
        stub(Link.class, Map.of("send", true)),
        new TopicMessage.Fetch(
            new TopicName("room", "hall"), 1, TopicMessage.Fetch.HEAD_ONLY, true, 1));

    assertThat(sent).containsExactly(new TopicMessage.Ended(1, null, isLost));
  }

  /**
   * T39. The thread of the names has found the topic unused, and has yet to release it. A head
   * would make the subscriber live in an epoch that is about to end.
   */
  @Test
  void aTopicThatHasGivenUpItsNameTakesNoMoreRelays() {
    var topic =
        new OwnedTopic(
            stub(OwnedTopic.Surroundings.class, Map.of("clock", clock, "retention", 0L)),
            stub(Ownership.class, Map.of("id", "hall", "isValid", true)),
            null);
    topic.open(new TopicLog(new LogStore(Retention.DEFAULT, clock), new Position(7, 0), 1));
    now = Duration.ofMinutes(1).toNanos();
    assertThat(topic.needsName()).isFalse();

    topic.onMessage(
        stub(Link.class, Map.of("send", true, "node", new NodeId("other", 1))),
        new TopicMessage.Attach(new TopicName("room", "hall"), 1, TopicMessage.Attach.NO_EPOCH));

    assertThat(sent).containsExactly(new TopicMessage.Ended(1, null, false));
  }

  /** T210. */
  @Test
  void onlyAKeyedRequestIsRefusedWhileKeysFillTheirShareOfTheHeap() {
    var store = new LogStore(Retention.DEFAULT, clock);
    var topic =
        new OwnedTopic(
            stub(OwnedTopic.Surroundings.class, Map.of("clock", clock, "retention", 0L)),
            stub(Ownership.class, Map.of("id", "hall", "isValid", true)),
            null);
    topic.open(new TopicLog(store, new Position(7, 0), 1));
    now = Duration.ofSeconds(1).toNanos();
    assertThat(topic.refusal(true, now, now)).isNull();

    store.keyBudget().add(Runtime.getRuntime().maxMemory());

    assertThat(topic.refusal(true, now, now)).isNotNull();
    assertThat(topic.refusal(false, now, now)).isNull();
  }

  /** It has these results by the names of methods, and records what is sent to it. */
  private <T> T stub(Class<T> type, Map<String, Object> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                sent.add(arguments[0]);
              }
              return results.get(method.getName());
            }));
  }
}
