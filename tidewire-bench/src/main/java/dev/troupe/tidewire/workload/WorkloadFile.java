package dev.troupe.tidewire.workload;

import dev.troupe.cluster.text.TextFile;
import dev.troupe.tidewire.workload.Workload.Range;
import dev.troupe.tidewire.workload.Workload.RankBy;
import dev.troupe.tidewire.workload.Workload.RestartLimit;
import dev.troupe.tidewire.workload.Workload.RoomSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of a workload. Every method throws {@link IllegalArgumentException} on bad input. */
public final class WorkloadFile {
  private static final int ANY = Integer.MAX_VALUE;
  private static final int MAX_SESSIONS_PER_USER = 1000;
  private static final int MAX_PAYLOAD_BYTES = 1 << 16;
  private static final int MAX_OF_A_ROLE = 1 << 27;
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final ObjectNode json;

  private WorkloadFile(ObjectNode json) {
    this.json = json;
  }

  /** Reads a file, without yet checking its fields. */
  public static WorkloadFile read(Path file) {
    try {
      return of(TextFile.read(file));
    } catch (IOException e) {
      throw new InvalidWorkloadException("Cannot read the workload " + file + ": " + e);
    }
  }

  /** Parses JSON, without yet checking its fields. */
  public static WorkloadFile of(String text) {
    try {
      JsonNode json = JSON.readTree(text);
      if (json instanceof ObjectNode object) {
        return new WorkloadFile(object);
      }
      throw new InvalidWorkloadException("A workload must be a JSON object");
    } catch (JacksonException e) {
      throw new InvalidWorkloadException("The workload is not valid JSON: " + e.getMessage());
    }
  }

  /** This file with one number replaced, as the command line asks. */
  public WorkloadFile with(String field, double value) {
    return new WorkloadFile(json.deepCopy().put(field, value));
  }

  /** This file with a flag set, as the command line asks. */
  public WorkloadFile withFlag(String field) {
    return new WorkloadFile(json.deepCopy().put(field, true));
  }

  /** The same world and traffic, with nothing done to them: a control. */
  public WorkloadFile withoutEvents() {
    ObjectNode calm = json.deepCopy();
    calm.remove("events");
    return new WorkloadFile(calm);
  }

  /** The file's text. */
  public String text() {
    return json.toString();
  }

  /** What the file describes, with the defaults filled in. */
  public Workload workload() {
    Fields fields = new Fields(json, "the workload");
    int nodes = fields.whole("nodes", 1, Workload.MAX_NODES);
    int usersPerNode = fields.whole("users_per_node", 1, MAX_OF_A_ROLE / nodes, 66_667);
    double warmup = fields.number("warmup_s", 15);
    double duration = fields.positive("duration_s", 30);
    fields.check(
        warmup + duration <= Workload.MAX_SECONDS,
        "duration_s",
        "at most " + Workload.MAX_SECONDS + " with the warm-up");
    double ramp = fields.number("ramp_s", 0);
    fields.check(ramp <= warmup, "ramp_s", "at most warmup_s");
    Workload workload =
        new Workload(
            fields.anyLong("seed"),
            nodes,
            fields.whole("zones", 1, ANY, 1),
            usersPerNode,
            fields.whole("rooms_per_node", 1, MAX_OF_A_ROLE / nodes, 16_667),
            fields.range("sessions_per_user", 1, MAX_SESSIONS_PER_USER, new Range(1, 4)),
            roomSize(fields.object("room_size")),
            fields.share("remote_member_share", 0.43),
            fields.number("room_skew", 0.8),
            fields.positive("messages_per_node_s", 33_333),
            fields.range("payload_bytes", 0, MAX_PAYLOAD_BYTES, new Range(40, 200)),
            fields.number("session_churn_per_node_s", 0),
            fields.number("membership_churn_per_node_s", 0),
            fields.choice("rank_by", RankBy.SHUFFLE),
            fields.positive("max_posts_per_room_s", Double.POSITIVE_INFINITY),
            fields.share("presence_watched_share", 0),
            fields.share("past_member_share", 0),
            fields.share("plain_client_share", 0.25),
            fields.flag("ignore_retry_after"),
            fields.flag("durable_posts"),
            restartLimit(fields.object("restart_limit")),
            optional(fields, "cores_per_node", 1),
            optional(fields, "memory_mib_per_node", 256),
            warmup,
            ramp,
            duration,
            new EventList(nodes, nodes * usersPerNode, duration)
                .read(fields.has("events") ? fields.list("events") : List.of()));
    fields.refuseUnknown();
    return workload;
  }

  private static RoomSize roomSize(Fields fields) {
    int min = fields.whole("min", 1, ANY, 2);
    RoomSize size =
        new RoomSize(min, fields.whole("max", 1, ANY, 5000), fields.positive("alpha", 1.3));
    fields.check(size.max() >= min, "max", "at least 'min'");
    fields.refuseUnknown();
    return size;
  }

  private static RestartLimit restartLimit(Fields fields) {
    RestartLimit limit =
        new RestartLimit(fields.whole("max", 0, ANY, 3), fields.positive("within_s", 5));
    fields.refuseUnknown();
    return limit;
  }

  private static OptionalInt optional(Fields fields, String name, int least) {
    return fields.has(name) ? OptionalInt.of(fields.whole(name, least, ANY)) : OptionalInt.empty();
  }
}
