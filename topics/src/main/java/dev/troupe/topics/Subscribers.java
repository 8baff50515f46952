package dev.troupe.topics;

import java.util.List;

/**
 * Who subscribes to a topic, on the nodes that both its owner and the asking node can reach. A
 * process with a name that has moved or crashed in the last 2 s still counts, since its successor
 * is about to subscribe.
 *
 * @param total how many subscriptions and feeds there are
 * @param names of some of those processes, such as {@code user/ada} for a kept process. One without
 *     a name is only counted.
 */
public record Subscribers(int total, List<String> names) {}
