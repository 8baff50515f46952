package dev.troupe.tidewire.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Reads a file's events in order of time, since a node can be named only once it has joined. */
final class EventList {
  private static final String KINDS =
      "kill, pause, partition, degrade, reset, join, drain, slow_receivers, crash, surge, hot_room,"
          + " name_race";

  private final int users;
  private final double duration;
  private final Set<Integer> degraded = new HashSet<>();
  private int nodes;

  EventList(int nodes, int users, double duration) {
    this.nodes = nodes;
    this.users = users;
    this.duration = duration;
  }

  List<Event> read(List<JsonNode> json) {
    List<Fields> unread = new ArrayList<>();
    for (JsonNode event : json) {
      unread.add(new Fields(event, "event " + (unread.size() + 1)));
    }
    unread.sort(Comparator.comparingDouble(fields -> fields.number("at_s")));
    List<Event> events = new ArrayList<>();
    for (Fields fields : unread) {
      events.add(event(fields));
      fields.refuseUnknown();
    }
    return List.copyOf(events);
  }

  private Event event(Fields fields) {
    double at = fields.number("at_s");
    fields.check(at < duration, "at_s", "less than the duration of " + duration + " s");
    String kind = fields.text("kind");
    return switch (kind) {
      case "kill" -> kill(at, fields);
      case "pause" -> new Event.Pause(at, nodes(fields), fields.positive("for_s"));
      case "partition" ->
          new Event.Partition(at, sides(fields), fields.positive("for_s"), fields.flag("one_way"));
      case "degrade" -> degrade(at, fields);
      case "reset" -> new Event.Reset(at, nodes(fields));
      case "join" -> join(at, fields);
      case "drain" -> new Event.Drain(at, nodes(fields), restartAfter(fields));
      case "slow_receivers" ->
          new Event.SlowReceivers(
              at,
              fields.whole("count", 1, Integer.MAX_VALUE),
              fields.positive("handle_ms"),
              fields.positive("for_s"));
      case "crash" ->
          new Event.Crash(
              at,
              fields.choice("role", Event.Role.class),
              fields.positive("per_node_s"),
              fields.positive("for_s"));
      case "surge" -> new Event.Surge(at, fields.number("factor"), fields.positive("for_s"));
      case "hot_room" ->
          new Event.HotRoom(
              at,
              fields.whole("members", 1, users),
              fields.positive("posts_per_s"),
              fields.positive("for_s"));
      case "name_race" ->
          new Event.NameRace(at, fields.whole("names", 1, 1 << 24), fields.positive("for_s"));
      default ->
          throw new InvalidWorkloadException(
              "Unknown event kind '%s'. Known kinds: %s".formatted(kind, KINDS));
    };
  }

  private static OptionalDouble restartAfter(Fields fields) {
    return fields.has("restart_after_s")
        ? OptionalDouble.of(fields.number("restart_after_s"))
        : OptionalDouble.empty();
  }

  private Event kill(double at, Fields fields) {
    return new Event.Kill(
        at,
        nodes(fields),
        restartAfter(fields),
        fields.choice("disk", Event.Disk.KEPT),
        fields.flag("silent"));
  }

  private Event degrade(double at, Fields fields) {
    var degrade =
        new Event.Degrade(
            at,
            nodes(fields),
            fields.positive("for_s"),
            fields.has("loss_percent") ? fields.whole("loss_percent", 1, 99) : 0,
            fields.has("mbit_s") ? fields.positive("mbit_s") : 0,
            fields.has("sync_ms") ? fields.positive("sync_ms") : 0,
            fields.whole("cores", 1, Integer.MAX_VALUE, 0));
    if (!degrade.movesClients() && degrade.cores() == 0) {
      throw new InvalidWorkloadException("A degrade needs loss_percent, mbit_s, sync_ms or cores");
    }
    degraded.addAll(degrade.nodes());
    fields.check(degraded.size() < nodes, "nodes", "such that some node is never degraded");
    return degrade;
  }

  private Event join(double at, Fields fields) {
    Event.Join join =
        new Event.Join(at, nodes, fields.whole("count", 1, Workload.MAX_NODES - nodes));
    nodes += join.count();
    return join;
  }

  private List<Integer> nodes(Fields fields) {
    return fields.nodes("nodes", fields.required("nodes"), nodes);
  }

  private List<List<Integer>> sides(Fields fields) {
    List<List<Integer>> sides =
        fields.list("sides").stream().map(side -> fields.nodes("sides", side, nodes)).toList();
    List<Integer> all = sides.stream().flatMap(List::stream).toList();
    fields.check(
        sides.size() >= 2 && all.stream().distinct().count() == all.size(),
        "sides",
        "two or more lists with no node in common");
    return sides;
  }
}
