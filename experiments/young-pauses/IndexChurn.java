import dev.troupe.process.time.Clock;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import dev.troupe.topics.log.LogStore;
import dev.troupe.topics.log.TopicLog;
import java.util.Arrays;
import java.util.SplittableRandom;

/** One node's topics in steady at 1.6 million, on a made-up clock. Read the collector's log. */
public final class IndexChurn {
  private static final int POSTS_A_SECOND = 140_000;
  private static long now;
  static volatile byte[] garbage;

  public static void main(String[] arguments) {
    var clock =
        new Clock(1) {
          @Override
          public long now() {
            return now;
          }
        };
    var store = new LogStore(Retention.DEFAULT, clock);
    var logs = new TopicLog[16_667];
    var weights = new double[logs.length];
    Arrays.setAll(logs, i -> new TopicLog(store, new Position(1, 0), i));
    Arrays.setAll(weights, i -> Math.pow(3 * i + 2, -0.8));
    Arrays.parallelPrefix(weights, Double::sum);
    var random = new SplittableRandom(1);
    for (long post = 1; post <= 90L * POSTS_A_SECOND; post++) {
      now = post * 1_000_000_000 / POSTS_A_SECOND;
      garbage = new byte[4_500];
      int topic = -1 - Arrays.binarySearch(weights, random.nextDouble(weights[logs.length - 1]));
      logs[topic].append(new Key("u", Long.toString(post)), garbage, 0, 165, now);
      if (post % (10 * POSTS_A_SECOND) == 0) {
        Arrays.stream(logs).forEach(TopicLog::trim);
      }
    }
  }
}
