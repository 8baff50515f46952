package dev.troupe.tidewire.conversation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReadMarksTest {
  @AutoClose
  private final Node node =
      Node.builder().unsafeSingleCopy().start().awaitReady(Duration.ofSeconds(60));

  private final Queue<Map<String, Position>> told = new ConcurrentLinkedQueue<>();
  private final ReadMarks marks =
      new ReadMarks(
          node,
          _ -> completedFuture(Set.of("room 0", "room 7")),
          (_, written, _) -> told.add(written),
          true);

  @Test
  void aBurstSharesItsWritesAndShowsAtOnce() {
    var done = IntStream.rangeClosed(1, 1000).mapToObj(offset -> mark("room 0", offset)).toList();

    assertThat(marks.of("ada").join()).isEqualTo(Map.of("room 0", new Position(1, 1000)));
    done.forEach(CompletableFuture::join);
    assertThat(told).hasSizeLessThan(20).last().isEqualTo(Map.of("room 0", new Position(1, 1000)));
  }

  @Test
  void aMarkThatIsBehindIsDoneAndToldToNobody() {
    mark("room 0", 5).join();

    mark("room 0", 4).join();

    assertThat(told).containsExactly(Map.of("room 0", new Position(1, 5)));
  }

  @Test
  void thoseOfRoomsThatWereLeftDoNotPileUp() {
    IntStream.range(0, 300)
        .mapToObj(room -> mark("room " + room, 1))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(marks.of("ada").join()).containsKeys("room 0", "room 7").hasSizeLessThan(128);
  }

  private CompletableFuture<Void> mark(String room, long offset) {
    return marks.mark("ada", room, new Position(1, offset), null);
  }
}
