package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D2522, S2523 and R2524. A node in a JVM of its own, with a heap of 128 MB. */
@SuppressWarnings("NullAway.Init")
class SmallHeapTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"reads of a few", "reads of many", "promises", "commits", "subscriptions"})
  void aCrowdWithinTheLimitsDoesNotEndIt(String crowd) throws Exception {
    assertThat(statusOf(crowd)).as(Files.readString(folder.resolve("output"))).isZero();
  }

  @Test
  void itExitsIfItsHeapStaysFullThoughEachCollectionFreesALittle() throws Exception {
    assertThat(statusOf("thrashing")).as(Files.readString(folder.resolve("output"))).isEqualTo(70);
  }

  private int statusOf(String load) throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-Xmn12m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Load.class.getName(),
                folder.resolve("data").toString(),
                load)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("output").toFile())
            .start();
    try {
      assertThat(jvm.waitFor(2, TimeUnit.MINUTES)).as("it has ended").isTrue();
      return jvm.exitValue();
    } finally {
      jvm.destroyForcibly().waitFor();
    }
  }

  static final class Load {
    private static final int RECORDS = 400;
    private static final String LARGE = "x".repeat(400_000);
    private static final List<Object> LIVE = new ArrayList<>();

    private Load() {}

    public static void main(String[] arguments) {
      try (Node node =
          Node.builder().dataFolder(Path.of(arguments[0])).unsafeSingleCopy().start()) {
        RecordStore<String> store = node.recordStore("large", String.class, "");
        node.awaitReady(Duration.ofMinutes(1));
        switch (arguments[1]) {
          case "subscriptions" -> subscribe(node);
          case "thrashing" -> thrash();
          case "commits" -> commit(store);
          default -> fetch(store, arguments[1]);
        }
      }
    }

    private static void fetch(RecordStore<String> store, String crowd) {
      int records = crowd.equals("reads of a few") ? 5 : RECORDS;
      for (int id = 0; id < records; id++) {
        store.promise("r" + id).thenCompose(it -> it.commit(LARGE)).join();
      }
      boolean promises = crowd.equals("promises");
      int served =
          served(
              promises ? records : 10_000,
              call ->
                  promises
                      ? store.promise("r" + call).thenApply(it -> it.value().equals(LARGE))
                      : store.read("r" + call % records).thenApply(Load::isLarge));
      assertThat(served).isGreaterThanOrEqualTo(records == 5 ? 10_000 : 1);
    }

    private static boolean isLarge(RecordRead<String> read) {
      return read instanceof RecordRead.Settled<String> it && it.value().equals(LARGE);
    }

    private static void commit(RecordStore<String> store) {
      List<RecordPromise<String>> promises =
          IntStream.range(0, 2000).mapToObj(id -> store.promise("r" + id)).toList().stream()
              .map(CompletableFuture::join)
              .toList();
      assertThat(served(promises.size(), id -> promises.get(id).commit(LARGE).thenApply(_ -> true)))
          .isPositive();
    }

    /** Each call must be right, or fail as the contract allows. None keeps its record. */
    private static int served(int calls, IntFunction<CompletableFuture<Boolean>> call) {
      int served = 0;
      for (CompletableFuture<Boolean> isRight : IntStream.range(0, calls).mapToObj(call).toList()) {
        try {
          assertThat(isRight.join()).isTrue();
          served++;
        } catch (CompletionException failure) {
          assertThat(failure.getCause())
              .isInstanceOfAny(TimeoutException.class, RejectedExecutionException.class);
        }
      }
      return served;
    }

    private static void subscribe(Node node) {
      var idle = node.<Object>spawn((_, _) -> {});
      int made = 0;
      try {
        while (true) {
          LIVE.add(node.state().set("key " + made, String.class).subscribe(idle, _ -> true));
          made++;
        }
      } catch (IllegalStateException refusal) {
        assertThat(refusal).hasMessageContaining("subscriptions already");
        assertThat(made).isGreaterThan(30_000);
      }
    }

    /** The old generation is full, so each few megabytes of garbage cost a full collection. */
    private static void thrash() {
      Runtime jvm = Runtime.getRuntime();
      do {
        LIVE.add(IntStream.range(0, 30_000).mapToObj(_ -> new long[1]).toList());
        System.gc();
      } while (jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() > 6 << 20);
      while (true) {
        LIVE.set(0, new byte[1000]);
      }
    }
  }
}
