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
 * @param abandonedAfter a head with nothing but expired records goes so long after their age has
 *     passed since anybody held it
 */
public record LogSettings(
    int copies, long budgetBytes, String cluster, Duration betweenSweeps, Duration abandonedAfter) {
  /** With a sweep each hour. */
  public LogSettings(int copies, long budgetBytes, String cluster) {
    this(copies, budgetBytes, cluster, Duration.ofHours(1));
  }

  /** With heads that are abandoned after 30 days. */
  public LogSettings(int copies, long budgetBytes, String cluster, Duration betweenSweeps) {
    this(copies, budgetBytes, cluster, betweenSweeps, Duration.ofDays(30));
  }
}
