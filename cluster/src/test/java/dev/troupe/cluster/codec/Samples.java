package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.message.Opaque;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Values that between them use every part of the codec. */
final class Samples {
  sealed interface Chat {}

  record Post(long id, String text, List<String> tags, @Nullable Pid<Reply> from) implements Chat {}

  record Numbers(boolean z, byte b, short s, char c, int i, long j, float f, double d)
      implements Chat {}

  record Box<T>(@Nullable T content) implements Chat {}

  record Tree(Map<String, Tree> children, Optional<Mood> mood, Set<Integer> marks)
      implements Chat {}

  enum Mood implements Chat {
    CALM,
    LOUD {}
  }

  private record Reply() {}

  record Address(NodeId node, long number) implements Pid<Reply>, Opaque {
    @Override
    public void send(Reply message) {}

    @Override
    public boolean offer(Reply message, Duration patience) {
      return false;
    }

    @Override
    public <R> R call(Function<Pid<R>, ? extends Reply> request, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <R> CompletableFuture<R> ask(
        Function<Pid<R>, ? extends Reply> request, Duration timeout) {
      throw new UnsupportedOperationException();
    }
  }

  private Samples() {}

  static Codec codec() {
    return new Codec(Address::new).register(Chat.class);
  }

  static List<Object> all() {
    Tree leaf = new Tree(Map.of(), Optional.empty(), Set.of());
    return List.of(
        new Post(7, "hello", List.of("a", "b"), new Address(new NodeId("nöde", -5), 42)),
        new Post(0, "", List.of(), null),
        new Reply(),
        new Numbers(false, (byte) 0, (short) 0, '\0', 0, 0, 0, 0),
        new Numbers(true, (byte) -128, (short) -1, '\uFFFF', -1 << 31, 1L << 63, -0f, Double.NaN),
        new Tree(Map.of("x", leaf, "y", leaf), Optional.of(Mood.LOUD), Set.of(3, 1, 2)),
        Mood.CALM,
        new Box<>(null),
        new Box<>(new Box<>("")),
        new Box<>(List.of(true, false, (byte) 1, (short) 2, 'c', 4, 5L, 6f, 7d)),
        new Box<>(List.of("naïve", "€ and 😀", "half \uD83D", "\uDE00\uD83D", "x".repeat(300))),
        new Box<>(List.of("naïve".repeat(99), "€ and 😀".repeat(99), "half \uD83D".repeat(99))),
        new Box<Object>(Stream.of("a", null).toList()),
        new Box<>(List.of(Bytes.copyOf(new byte[] {1, -1}), new UUID(-1, 2), Optional.of(1))),
        new Box<>(List.of(new BigInteger("-1" + "0".repeat(30)), new BigDecimal("1.50"))),
        new Box<>(List.of(Duration.ofMillis(-1500), Instant.MAX, LocalDate.MIN, LocalTime.NOON)),
        new Box<>(List.of(LocalDateTime.MAX, OffsetDateTime.MIN)),
        new Box<>(ZonedDateTime.parse("2024-10-27T02:30+01:00[Europe/Paris]")),
        new Box<>(IntStream.range(0, 1500).mapToObj(number -> number % 2 == 0).toList()));
  }
}
