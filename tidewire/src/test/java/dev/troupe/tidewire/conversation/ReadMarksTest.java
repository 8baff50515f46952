package dev.troupe.tidewire.conversation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.topics.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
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

  /** D2522. */
  @Test
  void aCrowdOfReadersSharesItsCopies() {
    mark("room 0", 5).join();
    var _ = mark("room 7", 1);

    var reads = IntStream.range(0, 5000).mapToObj(_ -> marks.of("ada")).toList();

    Set<Map<String, Position>> copies = Collections.newSetFromMap(new IdentityHashMap<>());
    reads.forEach(it -> copies.add(it.join()));
    assertThat(copies).hasSizeLessThan(2500).allMatch(it -> it.size() == 2);
  }

  /** An erasure may have passed over this node meanwhile. */
  @Test
  void aMarkIsNotWrittenAfterItsNodeHasStoodStill() {
    var clock = new AtomicLong();
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("nanoTime")
                ? clock.addAndGet(Duration.ofSeconds(31).toNanos())
                : method.invoke(node, arguments);
    var late =
        (Node)
            Proxy.newProxyInstance(
                Node.class.getClassLoader(), new Class<?>[] {Node.class}, handler);
    RecordStore<Marks> records = node.recordStore("late", Marks.class, Marks.NONE);
    var writer = new MarkWriter(late, records, _ -> completedFuture(Set.of()), (_, _, _) -> {});

    assertThatThrownBy(writer.add("ada", "room 0", new Position(1, 1), null)::join)
        .hasRootCauseInstanceOf(TimeoutException.class);
    assertThat(writer.unwrittenOf("ada")).isEmpty();
    assertThat(records.promise("ada").join().value()).isEqualTo(Marks.NONE);
  }

  private CompletableFuture<Void> mark(String room, long offset) {
    return marks.mark("ada", room, new Position(1, offset), null);
  }
}
