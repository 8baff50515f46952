package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.conversation.Conversations;
import dev.troupe.tidewire.conversation.Place;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicLimits;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * One message from a client. Fields that it does not know are ignored, except in a post or an edit.
 */
final class Inbound {
  static final int MAX_TEXT_LENGTH = 4000;
  static final int MAX_DATA_BYTES = 5000;

  private static final List<String> POST_FIELDS =
      List.of("type", "id", "room", "text", "data", "key", "after");

  private static final List<String> EDIT_FIELDS =
      List.of("type", "id", "room", "number", "text", "data", "key", "after");

  private static final int USUAL_PAGE = 50;
  private static final Pattern SHAPE_OF_A_POSITION = Pattern.compile("([0-9a-f]{16}-)[0-9]+");

  /** With slack for rooms that the user has left while the client was away. */
  private static final int MAX_POSITIONS = 2 * Chat.MAX_ROOMS_OF_USER;

  /**
   * Anybody may send any names of fields. The parser would keep them in one table for all clients,
   * and copy that for each message with a new one.
   */
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS) // No number in data is rounded.
          .build();

  /** Skims a message that is past the parser's limits. It builds no value, and does not recurse. */
  private static final JsonMapper SKIMMER =
      new JsonMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(Limits.MAX_MESSAGE_BYTES)
                      .maxNumberLength(Limits.MAX_MESSAGE_BYTES)
                      .maxNameLength(Limits.MAX_MESSAGE_BYTES)
                      .build())
              .build());

  private static final List<String> UNTAGGED = List.of("watch", "unwatch", "unlisten");

  /** The client's mistake, in words for it. */
  static final class Invalid extends Exception {
    Invalid(String message) {
      super(message, null, false, false);
    }
  }

  private final JsonNode json;

  private Inbound(JsonNode json) {
    this.json = json;
  }

  static Inbound parse(byte[] bytes) throws Invalid {
    try {
      JsonNode json = JSON.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
      if (json.isObject()) {
        return new Inbound(json);
      }
    } catch (CharacterCodingException _) {
      throw new Invalid("A message must be UTF-8");
    } catch (StreamConstraintsException | NumberFormatException _) {
      throw new Invalid(
          "JSON may be nested 500 deep, and a number have 1,000 digits and an exponent of 9");
    } catch (JacksonException _) {
      // The parser's own words would tell of our classes and settings.
    }
    throw new Invalid("A message is one JSON object, with no repeated name and no byte order mark");
  }

  /** The id of a message that cannot be parsed, so that its refusal can be told from others. */
  static OptionalLong idOf(byte[] bytes) {
    try (JsonParser parser = SKIMMER.createParser(new String(bytes, UTF_8))) {
      parser.nextToken();
      for (String name; (name = parser.nextName()) != null; parser.skipChildren()) {
        if (parser.nextToken() == JsonToken.VALUE_NUMBER_INT && name.equals("id")) {
          return OptionalLong.of(Long.parseLong(parser.getString()));
        }
      }
    } catch (JacksonException | NumberFormatException _) {
      // It has none that can be read.
    }
    return OptionalLong.empty();
  }

  /** JSON can spell half of a surrogate pair, which has no UTF-8 and could not be passed on. */
  static boolean isUnicode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  OptionalLong id() {
    JsonNode id = json.path("id");
    return id.isIntegralNumber() ? id.longValueOpt() : OptionalLong.empty();
  }

  String firstToken() throws Invalid {
    if (!string("type").equals("sign_in")) {
      throw new Invalid("The first message must be a sign_in");
    }
    return token();
  }

  String token() throws Invalid {
    return string("token");
  }

  /** Whether another {@code sign_in} will bring more positions. */
  boolean hasMore() {
    return json.path("more").isBoolean() && json.path("more").booleanValue();
  }

  /** Whether the client of this {@code sign_in} puts long messages together itself. */
  boolean takesPieces() {
    return json.path("pieces").isBoolean() && json.path("pieces").booleanValue();
  }

  /** What it brings, added to the maps of a sign-in's earlier parts. */
  Resumption resumption(Resumption earlier) throws Invalid {
    return new Resumption(
        positions("positions", MAX_POSITIONS, earlier.positions()),
        positions("left", Chat.MAX_LEFT_ROOMS, earlier.left()),
        json.hasNonNull("cursor") ? Optional.of(cursor()) : earlier.cursor());
  }

  private Cursor cursor() throws Invalid {
    try {
      return Cursor.parse(string("cursor"));
    } catch (IllegalArgumentException _) {
      throw new Invalid("'cursor' must be as a signed_in, a left or a stays_forgotten gave it");
    }
  }

  private Optional<Map<String, Position>> positions(
      String field, int most, Optional<Map<String, Position>> earlier) throws Invalid {
    if (!json.hasNonNull(field)) {
      return earlier;
    }
    Map<String, Position> positions = earlier.orElseGet(HashMap::new);
    for (var room : json.path(field).properties()) {
      if (!Chat.isName(room.getKey())) {
        throw new Invalid("The keys of '" + field + "' must be names of rooms");
      }
      positions.put(room.getKey(), position(field, room.getValue()));
    }
    if (!json.path(field).isObject() || positions.size() > most) {
      throw new Invalid("'" + field + "' must be an object with at most " + most + " rooms");
    }
    return Optional.of(positions);
  }

  private static Position position(String field, JsonNode text) throws Invalid {
    String brought = text.isString() ? text.stringValue() : "";
    try {
      return Position.parse(brought);
    } catch (IllegalArgumentException _) {
      Matcher forged = SHAPE_OF_A_POSITION.matcher(brought);
      if (forged.matches()) { // Its number is too large, so it gets a gap like any beyond the head.
        return Position.parse(forged.group(1) + Long.MAX_VALUE);
      }
      throw new Invalid("Each of the '" + field + "' must be as a post, a live or a gap gave it");
    }
  }

  /** A browser can neither send WebSocket's pings nor see them. */
  boolean isPing() throws Invalid {
    return string("type").equals("ping");
  }

  /** Whether its kind has no id, so that a client could not tell which one was too fast. */
  boolean isUntagged() {
    return UNTAGGED.contains(json.path("type").stringValueOpt().orElse(""));
  }

  boolean isRefresh() throws Invalid {
    return string("type").equals("refresh");
  }

  Request request(long now) throws Invalid {
    return switch (string("type")) {
      case "join" -> new Request.Join(tag(), checkNewName("room", string("room")));
      case "leave" -> new Request.Leave(tag(), name("room"));
      case "post" -> post(now);
      case "edit" -> {
        allowOnly(EDIT_FIELDS);
        yield edit(tag(), name("room"), number(json.path("number").toString()));
      }
      case "delete" ->
          new Request.Delete(tag(), name("room"), number(json.path("number").toString()));
      case "history" -> history(tag(), name("room"), optional("before"), limit());
      case "members" -> members(tag(), name("room"), optional("after"), limit());
      case "conversations" -> conversations(tag(), optional("after"), limit());
      case "read" -> new Request.Read(tag(), name("room"), position());
      case "reads" -> new Request.ListReads(tag(), name("room"));
      case "watch_reads" -> new Request.WatchReads(tag());
      case "watch" -> new Request.Watch(name("user"));
      case "unwatch" -> new Request.Unwatch(name("user"));
      case "signal" -> new Request.Signal(tag(), name("room"), requiredData());
      case "listen" -> new Request.Listen(tag(), name("room"));
      case "unlisten" -> new Request.Unlisten(name("room"));
      default ->
          throw new Invalid(
              "'type' must be join, leave, post, edit, delete, history, members, conversations, read, reads, watch_reads, watch, unwatch, signal, listen, unlisten, refresh or ping");
    };
  }

  /** To accept a message without one of its fields would lose that in silence. */
  void allowOnly(List<String> fields) throws Invalid {
    if (!fields.containsAll(json.propertyNames())) {
      throw new Invalid("This message may have only these fields: " + String.join(", ", fields));
    }
  }

  private Request.Say post(long now) throws Invalid {
    allowOnly(POST_FIELDS);
    return new Request.Say(tag(), name("room"), text(), data(), key(), after(), now);
  }

  Request.Edit edit(long tag, String room, long number) throws Invalid {
    if (key() == null) {
      throw new Invalid(
          "An edit needs a 'key', so that a try which comes late undoes no later one");
    }
    return new Request.Edit(tag, room, number, text(), data(), key(), after());
  }

  static long number(String text) throws Invalid {
    if (!text.matches("[0-9]{1,18}")) {
      throw new Invalid("'number' must be a whole number, as a post gave it");
    }
    return Long.parseLong(text);
  }

  TopicLimits limits() throws Invalid {
    Long seconds = whole("seconds");
    try {
      return new TopicLimits(seconds == null ? null : Duration.ofSeconds(seconds), whole("bytes"));
    } catch (IllegalArgumentException outOfRange) {
      throw new Invalid("'seconds' must be from 1 to 100 years, and 'bytes' at least 1024");
    }
  }

  private @Nullable Long whole(String field) throws Invalid {
    JsonNode value = json.path(field);
    if (json.hasNonNull(field) && !(value.isIntegralNumber() && value.canConvertToLong())) {
      throw new Invalid("'" + field + "' must be a whole number");
    }
    return json.hasNonNull(field) ? value.longValue() : null;
  }

  private @Nullable String optional(String field) throws Invalid {
    return json.hasNonNull(field) ? string(field) : null;
  }

  private @Nullable String limit() {
    return json.hasNonNull("limit") ? json.path("limit").toString() : null;
  }

  private static int count(@Nullable String limit, int usual, int most) throws Invalid {
    int count = limit == null ? usual : limit.matches("[0-9]{1,9}") ? Integer.parseInt(limit) : 0;
    if (count < 1 || count > most) {
      throw new Invalid("'limit' must be a whole number from 1 to " + most);
    }
    return count;
  }

  static Request.ListMembers members(
      long tag, String room, @Nullable String after, @Nullable String limit) throws Invalid {
    int count = count(limit, Chat.MAX_LISTED, Chat.MAX_LISTED);
    return new Request.ListMembers(
        tag, room, after == null ? null : checkName("after", after), count);
  }

  static Request.ListConversations conversations(
      long tag, @Nullable String after, @Nullable String limit) throws Invalid {
    int count = count(limit, USUAL_PAGE, Conversations.MAX_LIMIT);
    try {
      return new Request.ListConversations(tag, after == null ? null : Place.parse(after), count);
    } catch (IllegalArgumentException _) {
      throw new Invalid("'after' must be the 'next' of the page before");
    }
  }

  Position position() throws Invalid {
    try {
      return Position.parse(string("position"));
    } catch (IllegalArgumentException _) {
      throw new Invalid("'position' must be as a post of the room gave it");
    }
  }

  static Request.History history(
      long tag, String room, @Nullable String before, @Nullable String limit) throws Invalid {
    int count = count(limit, USUAL_PAGE, Request.History.MAX_LIMIT);
    try {
      return new Request.History(tag, room, before == null ? null : Position.parse(before), count);
    } catch (IllegalArgumentException _) {
      throw new Invalid("'before' must be a position, as a post gave it");
    }
  }

  long tag() throws Invalid {
    return id().orElseThrow(() -> new Invalid("'id' must be a whole number"));
  }

  String text() throws Invalid {
    boolean hasData = json.hasNonNull("data");
    String text = hasData && !json.hasNonNull("text") ? "" : string("text");
    if ((text.isEmpty() && !hasData) || text.codePointCount(0, text.length()) > MAX_TEXT_LENGTH) {
      throw new Invalid("'text' must have 1 to " + MAX_TEXT_LENGTH + " characters");
    }
    return text;
  }

  /** As JSON without spaces or needless escapes. */
  @Nullable String data() throws Invalid {
    if (!json.hasNonNull("data")) {
      return null;
    }
    String data = JSON.writeValueAsString(json.path("data"));
    if (!isUnicode(data) || data.getBytes(UTF_8).length > MAX_DATA_BYTES) {
      throw new Invalid("'data' must be Unicode, and at most " + MAX_DATA_BYTES + " bytes of JSON");
    }
    return data;
  }

  String requiredData() throws Invalid {
    return Optional.ofNullable(data()).orElseThrow(() -> new Invalid("'data' is missing"));
  }

  @Nullable String key() throws Invalid {
    return json.hasNonNull("key") ? name("key") : null;
  }

  @Nullable Position after() throws Invalid {
    if (!json.hasNonNull("after")) {
      return null;
    }
    if (key() == null) {
      throw new Invalid("'after' needs a 'key'");
    }
    try {
      return Position.parse(string("after"));
    } catch (IllegalArgumentException _) {
      throw new Invalid("'after' must be a position of the room");
    }
  }

  String name(String field) throws Invalid {
    return checkName(field, string(field));
  }

  /** For what would bring a user or a room into being. */
  static String checkNewName(String field, String name) throws Invalid {
    if (!Naming.fitsAPath(name)) {
      throw new Invalid("'" + field + "' must not be . or .., which no URL can have in its path");
    }
    return checkName(field, name);
  }

  static String checkName(String field, String name) throws Invalid {
    if (!Chat.isName(name)) {
      throw new Invalid(
          "'%s' must have 1 to %d characters and no control characters"
              .formatted(field, Chat.MAX_NAME_LENGTH));
    }
    return name;
  }

  private String string(String field) throws Invalid {
    JsonNode value = json.path(field);
    if (!value.isString() || !isUnicode(value.stringValue())) {
      throw new Invalid("'" + field + "' must be a string of Unicode");
    }
    return value.stringValue();
  }
}
