package dev.troupe.topics;

import java.util.List;

/**
 * Who subscribes to a topic, on the nodes that both its owner and the asking node can reach.
 *
 * @param total how many subscriptions and feeds there are
 * @param names of some of those processes, such as {@code user/ada} for a kept process. One without
 *     a name is only counted.
 */
public record Subscribers(int total, List<String> names) {}
