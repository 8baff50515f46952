package dev.troupe.topics;

import java.util.List;

/**
 * Who subscribes to a topic. A process with a name that has moved or crashed in the last 2 s still
 * counts, since its successor is about to subscribe. Until that is found, the list is not complete.
 *
 * @param total how many subscriptions and feeds there are
 * @param names of some of those processes, such as {@code user/ada} for a kept process. One without
 *     a name is only counted.
 * @param complete false if some may be missing or counted twice: a member of the cluster is out of
 *     reach or has been in the last 10 s, or a kept process anywhere is late to start, or one that
 *     is {@linkplain TopicKind#expect expected} is late to subscribe
 */
public record Subscribers(int total, List<String> names, boolean complete) {}
