package dev.troupe.node.inspect;

import java.util.List;

/**
 * What came of an order to revive kept processes.
 *
 * @param revived how many had been given up, and are being started again
 * @param silent the nodes that did not answer
 */
public record Revival(int revived, List<String> silent) {}
