package dev.troupe.topics.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.resource.Ownership;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicMessage;
import dev.troupe.topics.wire.TopicName;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnedTopicTest {
  private final List<Object> sent = new ArrayList<>();

  /**
   * T36. The name is invalid already, and the thread that releases it has yet to seal the topic.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRelayIsToldOfALossOnlyIfTheNameWasLost(boolean isLost) {
    Clock clock =
        new Clock(1) {
          @Override
          public long now() {
            return 0;
          }
        };
    var topic =
        new OwnedTopic(
            stub(OwnedTopic.Surroundings.class, Map.of("clock", clock)),
            stub(Ownership.class, Map.of("id", "hall", "isValid", false, "isLost", isLost)));

    topic.onMessage(
        stub(Link.class, Map.of("send", true)),
        new TopicMessage.Fetch(
            new TopicName("room", "hall"), 1, TopicMessage.Fetch.HEAD_ONLY, true, 1));

    assertThat(sent).containsExactly(new TopicMessage.Ended(1, null, isLost));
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
