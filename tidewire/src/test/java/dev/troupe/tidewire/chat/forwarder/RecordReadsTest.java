package dev.troupe.tidewire.chat.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.stays.Stays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd has taken all places. */
class RecordReadsTest {
  private final SequencedMap<String, CompletableFuture<Stays>> begun = new LinkedHashMap<>();
  private long now;
  private boolean refuses;
  private final RecordReads reads = new RecordReads(this::begin, () -> now);
  private final List<CompletableFuture<Forwarders.Copy>> crowd = ask(RecordReads.AT_ONCE);

  @Test
  void aFreePlaceGoesToLiveWorkWhoseReadIsDatedFromThen() {
    var _ = reads.read("late", WorkClass.RECOVERY);
    var copy = reads.read("live", WorkClass.LIVE);
    assertThat(begun).hasSize(RecordReads.AT_ONCE);

    now = 5;
    begun.firstEntry().getValue().complete(Stays.NONE);

    assertThat(begun).containsKey("live").doesNotContainKey("late");
    begun.lastEntry().getValue().complete(Stays.NONE);
    assertThat(copy).isCompletedWithValue(new Forwarders.Copy(Stays.NONE, 5));
    assertThat(begun).containsKey("late");
  }

  @Test
  void oneThatIsCancelledEndsOrNeverBegins() {
    reads.read("gone", WorkClass.LIVE).cancel(false);
    var _ = reads.read("next", WorkClass.LIVE);

    crowd.getFirst().cancel(false);

    assertThat(begun.firstEntry().getValue()).isCancelled();
    assertThat(begun).containsKey("next").doesNotContainKey("gone");
  }

  @Test
  void anyNumberMayFailAtOnce() {
    var waiting = ask(100_000);
    refuses = true;

    crowd.getFirst().cancel(false);

    assertThat(waiting).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private List<CompletableFuture<Forwarders.Copy>> ask(int count) {
    return IntStream.range(0, count)
        .mapToObj(it -> reads.read("u" + it, WorkClass.RECOVERY))
        .toList();
  }

  private CompletableFuture<Stays> begin(String user) {
    if (refuses) {
      throw new RejectedExecutionException();
    }
    return begun.computeIfAbsent(user, _ -> new CompletableFuture<>());
  }
}
