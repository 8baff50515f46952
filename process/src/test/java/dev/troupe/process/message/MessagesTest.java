package dev.troupe.process.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Timer;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MessagesTest {
  private record Post(long id, String text, List<String> tags) {}

  private record Box<T>(T content) {}

  private record Pair(@Nullable Object left, @Nullable Object right) {}

  private record Spec(Runnable start) implements Opaque {}

  private enum Colour {
    RED {
      @Override
      public String toString() {
        return "red";
      }
    }
  }

  @Test
  void acceptsEveryImmutableKind() {
    record Local(int number, Colour colour, @Nullable Timer timer, Instant when) {}
    Stream.of(
            new Local(1, Colour.RED, null, Instant.EPOCH),
            new Post(1, "hello", List.copyOf(List.of("a", "b", "c").subList(1, 3))),
            new Spec(() -> {}),
            new Pair(null, null),
            new Reason.Failed("why"),
            Colour.RED,
            'c',
            1.5,
            Bytes.EMPTY,
            Optional.of(Set.of(1, 2, 3)),
            Map.of("k", Duration.ZERO, "l", UUID.randomUUID()),
            Stream.of("a", null).toList(),
            BigInteger.TEN,
            BigDecimal.TEN,
            LocalDate.EPOCH)
        .forEach(value -> assertThat(Messages.weigh(new Box<>(value))).isBetween(16, 400));
  }

  @Test
  void namesTheMutableField() {
    assertRefused(
        new Post(1, "", new ArrayList<>()), "Post.tags is a java.util.ArrayList; use List.copyOf");
    assertRefused(
        new Box<>(List.of("fine", new Box<>(new byte[1]))),
        "Box.content[1].content is a byte[]; use Bytes.copyOf");
    assertRefused(
        Map.of("k", Optional.of(new HashMap<>())),
        "The message[value] is a java.util.HashMap; use Map.copyOf");
    assertRefused(new Box<Runnable>(() -> {}), "Box.content is a lambda");
    assertRefused(null, "The message is null");
  }

  @Test
  void refusesWhatOnlyLooksImmutable() {
    record Masked(List<String> names) {
      @Override
      public List<String> names() {
        return List.of();
      }
    }
    assertRefused(new Masked(new ArrayList<>()), "Masked.names is a java.util.ArrayList");
    assertRefused(new Box<>(Collections.unmodifiableList(new ArrayList<>())), "use List.copyOf");
    assertRefused(new Box<>(new BigInteger("1") {}), "Box.content is a");
  }

  @Test
  void refusesAViewOfAListThatItCannotWeigh() {
    assertRefused(new Box<>(List.of(1, 2, 3).subList(0, 1)), "Box.content is a subList");
  }

  @Test
  void refusesAnEnumWhoseConstantsCanChange() {
    enum Counting {
      ONE;
      int uses;
    }
    enum Collecting {
      ONE {
        final List<String> seen = new ArrayList<>();
      }
    }
    record Typed(Counting counting) {}
    assertRefused(Counting.ONE, "whose field 'uses' can change");
    assertRefused(new Typed(Counting.ONE), "Typed.counting is a");
    assertRefused(new Box<>(Collecting.ONE), "whose field 'seen' can change");
  }

  @Test
  void acceptsAnEnumWithConstantFields() {
    enum Stage {
      LAST(null),
      FIRST(LAST);

      final @Nullable Stage next;
      final List<Duration> waits = List.of(Duration.ZERO);
      final Function<String, String> edit = String::strip;
      final ChronoUnit unit = ChronoUnit.DAYS;
      final Class<?> type = String.class;

      Stage(@Nullable Stage next) {
        this.next = next;
      }
    }
    assertThat(Messages.weigh(Stage.FIRST)).isZero();
  }

  @Test
  void refusesHandlesThatTheRuntimeDidNotMake() {
    record Typed(@Nullable Timer timer, @Nullable Monitor monitor, @Nullable Recipient<?> to) {}
    Timer timer = () -> true;
    Monitor monitor = () -> true;
    var pid =
        (Pid<?>)
            Proxy.newProxyInstance(
                Pid.class.getClassLoader(), new Class<?>[] {Pid.class}, (_, _, _) -> null);
    assertRefused(new Typed(timer, null, null), "Typed.timer is a lambda; use a pid, name,");
    assertRefused(new Typed(null, monitor, null), "Typed.monitor is a");
    assertRefused(new Typed(null, null, pid), "Typed.to is a");
    assertRefused(new Box<>(timer), "Box.content is a");
    assertRefused(pid, "that Troupe made");
  }

  @Test
  void acceptsTheRuntimesOwnHandles() {
    record Typed(Timer timer, Monitor monitor, Recipient<?> name, Pid<?> pid) {}
    try (Testbed testbed = Testbed.withVirtualTime()) {
      Probe<String> probe = testbed.probe();
      var handles =
          new Typed(
              probe.get(self -> self.sendAfter(Duration.ofDays(1), "later")),
              probe.monitor(probe.pid()),
              testbed.processes().localName("name", String.class),
              probe.pid());
      assertThat(Messages.weigh(handles)).isLessThan(200);
    }
  }

  @Test
  void weighsContentByItsLength() {
    int million = 1_000_000;
    assertThat(Messages.weigh(new Post(1, "x".repeat(million), List.of())))
        .isBetween(million, million + 200);
    assertThat(Messages.weigh("x".repeat(million) + "€")).isBetween(2 * million, 2 * million + 200);
    assertThat(Messages.weigh(new Box<>(Bytes.copyOf(new byte[million]))))
        .isBetween(million, million + 200);
  }

  @Test
  void saturatesInsteadOfOverflowing() {
    String large = "x".repeat(1 << 20);
    assertThat(Messages.weigh(List.copyOf(Collections.nCopies(5000, large))))
        .isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  @Timeout(10)
  void checksSharedPartsOnceAndMissesNothingBehindThem() {
    Object shared = "leaf";
    for (int level = 0; level < 90; level++) {
      shared = new Pair(shared, shared);
    }
    assertThat(Messages.weigh(shared)).isLessThan(100_000);
    assertRefused(new Pair(shared, new StringBuilder()), "Pair.right is a java.lang.StringBuilder");
  }

  @Test
  void refusesAChainTooDeepToWalk() {
    Object chain = "end";
    for (int level = 0; level < 100_000; level++) {
      chain = new Box<>(chain);
    }
    assertRefused(chain, "is nested more than 100 deep");
  }

  private static void assertRefused(@Nullable Object message, String expected) {
    assertThatThrownBy(() -> Messages.weigh(message))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(expected);
  }
}
