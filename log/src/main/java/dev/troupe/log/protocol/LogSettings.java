package dev.troupe.log.protocol;

import dev.troupe.log.seat.Sweeps;
import java.time.Duration;

/**
 * How one node keeps logs.
 *
 * @param copies how many disks a save must be on before it is acknowledged
 * @param budgetBytes once its blocks take so much, it wants no more records
 * @param cluster the cluster's name, which every restore changes
 * @param betweenSweeps see {@link Sweeps}
 */
public record LogSettings(int copies, long budgetBytes, String cluster, Duration betweenSweeps) {
  /** With a sweep each hour. */
  public LogSettings(int copies, long budgetBytes, String cluster) {
    this(copies, budgetBytes, cluster, Duration.ofHours(1));
  }
}
