package dev.troupe.log.protocol;

/**
 * How one node keeps logs.
 *
 * @param copies how many disks a save must be on before it is acknowledged
 * @param budgetBytes once its blocks take so much, it wants no more records
 * @param cluster the cluster's name, which every restore changes
 */
public record LogSettings(int copies, long budgetBytes, String cluster) {}
