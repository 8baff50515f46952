package dev.troupe.node.admin;

import dev.troupe.cluster.codec.PlainForm;
import dev.troupe.log.runtime.StoredKind;
import dev.troupe.node.inspect.InspectedNode;
import dev.troupe.node.inspect.Reexported;
import dev.troupe.node.inspect.Refusal;
import dev.troupe.node.inspect.SavedValue;
import dev.troupe.node.inspect.StoredList;
import dev.troupe.node.time.NodeTiming;
import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;
import dev.troupe.topics.runtime.Reexport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;

/**
 * The requests about what the logs have stored. They block.
 *
 * @param tellAll gives an order to every node, and returns those that did not carry it out
 */
record StoredCommands(InspectedNode subject, Function<AdminRequest, List<String>> tellAll) {
  private static final Logger LOG = LoggerFactory.getLogger(Commands.class);
  private static final String LATE = "Its disks have not answered in time";

  StoredList list(AdminRequest request) {
    StoredKind kind = kind(request.required("kind"));
    var after =
        request.optional("after").map(StoredKind.Place::parse).orElse(StoredKind.Place.START);
    boolean onlyUnreadable = request.optional("unreadable").filter("true"::equals).isPresent();
    return fromTheDisks(() -> StoredList.of(kind, after, request.limit(), onlyUnreadable));
  }

  SavedValue get(AdminRequest request) {
    StoredKind kind = kindIn(request);
    String id = idIn(request);
    return SavedValue.of(kind, id, Refusal.await(kind.read(id), NodeTiming.WHERE_IS, LATE));
  }

  SavedValue.Replaced set(AdminRequest request) {
    StoredKind kind = kindIn(request);
    Object plain;
    try {
      plain =
          Json.MAPPER
              .readerFor(Object.class)
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
              .readValue(request.required(AdminRequest.BODY));
    } catch (JacksonException garbage) {
      throw Refusal.invalid("The value is not JSON: " + garbage.getOriginalMessage());
    }
    Bytes present = Refusal.await(kind.read(idIn(request)), NodeTiming.WHERE_IS, LATE).state();
    return replace(request, new PlainForm(kind.codec()).parse(plain, kind.type(), present));
  }

  /** Whatever comes of the write, it may have fenced the holder off, so that loads it again. */
  SavedValue.Replaced replace(AdminRequest request, Bytes state) {
    StoredKind kind = kindIn(request);
    String id = idIn(request);
    Predicate<Bytes> isExpected =
        present -> request.optional("if").map(SavedValue.digestOf(present)::equals).orElse(true);
    if (request.optional("if").isPresent()
        && !request.required("if").equals(get(request).digest())) {
      throw Refusal.invalid("It has changed since then, and is left as it is");
    }
    var write = kind.replace(id, state, isExpected);
    LOG.warn(
        "An operator is {} the saved state of {} '{}'",
        state.length() == 0 ? "clearing" : "replacing",
        kind.kind(),
        id);
    var reload = new AdminRequest("reload-here", Map.of("name", request.required("name")));
    StoredKind.Value before;
    List<String> silent;
    try {
      before = Refusal.await(write, NodeTiming.QUESTION, "It may or may not have been stored");
    } finally {
      silent = kind.sort() == StoredKind.Sort.RECORDS ? List.of() : tellAll.apply(reload);
    }
    return new SavedValue.Replaced(SavedValue.of(kind, id, before), silent);
  }

  boolean reloadHere(AdminRequest request) {
    var done = subject.names().reload(request.required("name").split("/", 2)[0], idIn(request));
    return Refusal.await(done, NodeTiming.WHERE_IS, "Its names do not answer");
  }

  Reexported export(AdminRequest request) {
    StoredKind kind = kindIn(request);
    Reexport export =
        subject
            .topics()
            .reexport(kind.kind(), request.optional("since").map(Long::parseLong).orElse(0L))
            .orElseThrow(
                () ->
                    Refusal.invalid(
                        "The kind '%s' has no exporter on %s"
                            .formatted(kind.kind(), subject.name())));
    String from = request.optional("from").orElse(null);
    if (!request.required("name").contains("/")) {
      if (request.optional("after").isPresent()) {
        throw Refusal.invalid("A position is of one topic, so name that as KIND/ID");
      }
      return fromTheDisks(() -> Reexported.ofAll(export, kind, from));
    }
    Position after = request.optional("after").map(Position::parse).orElse(null);
    return fromTheDisks(() -> Reexported.ofOne(export, kind, idIn(request), after, from));
  }

  private StoredKind kindIn(AdminRequest request) {
    return kind(request.required("name").split("/", 2)[0]);
  }

  private static String idIn(AdminRequest request) {
    String[] parts = request.required("name").split("/", 2);
    if (parts.length < 2) {
      throw Refusal.invalid("Name it as KIND/ID, not '" + parts[0] + "'");
    }
    return parts[1];
  }

  private StoredKind kind(String name) {
    var kinds = subject.log().storedKinds();
    if (kinds.get(name) instanceof StoredKind kind) {
      return kind;
    }
    throw Refusal.unknown(
        "Node %s stores no kind '%s'. It has declared %s"
            .formatted(subject.name(), name, kinds.keySet()));
  }

  private static <T> T fromTheDisks(Supplier<T> work) {
    try {
      return work.get();
    } catch (CompletionException failure) {
      throw Refusal.unavailable(
          "" + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    }
  }
}
