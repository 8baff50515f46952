package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.util.List;

/**
 * A time, and the kinds' limits at that time. A seat deletes by one only once it is confirmed, and
 * only together with a head that a majority has given after that time.
 *
 * @param millis a time of day that most nodes' clocks have reached
 * @param rules in the order of their prefixes. A log without one keeps everything
 */
public record Cutoff(long millis, List<Rule> rules) {
  /** Before every block, by any limit. */
  public static final long NO_TIME = -KeptLimits.UNLIMITED;

  public static final Cutoff NOTHING = new Cutoff(NO_TIME, List.of());

  /**
   * The most that any node asks to keep of the logs whose names have a prefix.
   *
   * @param isOfAll if some node was not heard, the limits of a log's last holder stand in for it
   */
  public record Rule(Bytes prefix, KeptLimits kept, boolean isOfAll) {}

  public KeptLimits keptOf(Bytes name, Chain chain) {
    for (Rule rule : rules.reversed()) {
      if (name.startsWith(rule.prefix)) {
        KeptLimits ofKind =
            rule.isOfAll
                ? rule.kept.inheriting(chain.keptMillis(), chain.keptBytes())
                : rule.kept.max(new KeptLimits(chain.keptMillis(), chain.keptBytes()));
        return chain.upkeep().over(ofKind);
      }
    }
    return KeptLimits.ALL;
  }

  /**
   * Whether a block of this time may go, which ends after so many bytes of its log. If amendments
   * follow it, see {@link #coversAtAnySize}.
   */
  public boolean covers(Bytes name, Chain chain, long timeMillis, long bytesThrough) {
    return coversAtAnySize(name, chain, timeMillis, bytesThrough)
        || isBeyondTheSize(name, chain, bytesThrough);
  }

  /** Whether it is too old, or cut. Only a seat that weighs its blocks can tell more. */
  public boolean coversAtAnySize(Bytes name, Chain chain, long timeMillis, long bytesThrough) {
    return timeMillis <= millis - keptOf(name, chain).millis()
        || bytesThrough <= chain.upkeep().cutBytes();
  }

  /** By all that was appended after so many bytes, be it still there or not. */
  public boolean isBeyondTheSize(Bytes name, Chain chain, long bytesThrough) {
    return bytesThrough <= chain.newest().bytesBefore() - keptOf(name, chain).bytes();
  }

  public boolean covers(Bytes name, Chain chain, Block block) {
    return covers(name, chain, block.timeMillis(), block.bytesThrough());
  }

  /** What a reader who has confirmed that chain is not to be shown. */
  public Hiding hiding(Bytes name, Chain chain) {
    KeptLimits kept = keptOf(name, chain);
    // Only its seats know what an amended log weighs. What was hidden until then has been cut.
    long bytesBefore = chain.upkeep().amended() > 0 ? 0 : chain.newest().bytesBefore();
    return new Hiding(
        millis - kept.millis(),
        bytesBefore,
        kept.bytes(),
        kept.keyMillis() > 0 ? millis - kept.keyMillis() : Long.MAX_VALUE,
        kept.keepsUnmarked() ? chain.bookmark() : Long.MAX_VALUE);
  }
}
