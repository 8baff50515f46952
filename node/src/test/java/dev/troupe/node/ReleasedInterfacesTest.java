package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.RecordPromise;
import dev.troupe.topics.PubSub;
import dev.troupe.topics.TopicKind;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** D3000. A program's own implementations from release 0.1.0 still compile. */
class ReleasedInterfacesTest {
  @Test
  void theMethodsThatTheyHaveGainedNeedNotBeImplemented() {
    assertThat(toImplement(RecordPromise.class)).contains("commit").doesNotContain("delete");
    assertThat(toImplement(TopicKind.class)).contains("export").doesNotContain("exportAgain");
    assertThat(toImplement(PubSub.class)).isNotEmpty().doesNotContain("lateness");
    assertThat(toImplement(Node.class)).contains("close").doesNotContain("beforeBackup");
  }

  private static List<String> toImplement(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(it -> Modifier.isAbstract(it.getModifiers()))
        .map(Method::getName)
        .toList();
  }
}
