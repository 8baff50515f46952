package dev.troupe.tidewire.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Counts the cases of one kind of violation, and keeps the first and an even sample. */
final class Cases {
  static final int MOST_KEPT = 10_000;

  private List<String> sample = new ArrayList<>();
  private long count;

  /** One case in so many is kept. */
  private long stride = 1;

  void add(Object example) {
    if (count++ % stride == 0) {
      sample.add(example.toString());
    }
    if (sample.size() == MOST_KEPT) {
      sample =
          new ArrayList<>(
              IntStream.range(0, MOST_KEPT / 2).mapToObj(i -> sample.get(2 * i)).toList());
      stride *= 2;
    }
  }

  long count() {
    return count;
  }

  List<String> sample() {
    return sample;
  }
}
