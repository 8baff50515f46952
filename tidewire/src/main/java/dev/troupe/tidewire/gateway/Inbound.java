package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Request;
import java.util.OptionalLong;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One message from a client. Fields that it does not know are ignored. */
final class Inbound {
  static final int MAX_TEXT_LENGTH = 4000;

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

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
      JsonNode json = JSON.readTree(bytes);
      if (json.isObject()) {
        return new Inbound(json);
      }
    } catch (JacksonException _) {
      // The parser's own words would tell of our classes and settings.
    }
    throw new Invalid("A message is one JSON object");
  }

  /** JSON can spell half of a surrogate pair, which has no UTF-8 and could not be passed on. */
  static boolean isUnicode(String text) {
    return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
  }

  OptionalLong id() {
    JsonNode id = json.path("id");
    return id.isIntegralNumber() ? id.longValueOpt() : OptionalLong.empty();
  }

  String token() throws Invalid {
    if (!string("type").equals("sign_in")) {
      throw new Invalid("The first message must be a sign_in");
    }
    return string("token");
  }

  Request request(long now) throws Invalid {
    return switch (string("type")) {
      case "join" -> new Request.Join(tag(), name("room"));
      case "leave" -> new Request.Leave(tag(), name("room"));
      case "post" -> new Request.Post(tag(), name("room"), text(), now);
      case "members" -> new Request.ListMembers(tag(), name("room"));
      case "watch" -> new Request.Watch(name("user"));
      case "unwatch" -> new Request.Unwatch(name("user"));
      default -> throw new Invalid("'type' must be join, leave, post, members, watch or unwatch");
    };
  }

  private long tag() throws Invalid {
    return id().orElseThrow(() -> new Invalid("'id' must be a whole number"));
  }

  private String text() throws Invalid {
    String text = string("text");
    if (text.isEmpty() || text.length() > MAX_TEXT_LENGTH) {
      throw new Invalid("'text' must have 1 to " + MAX_TEXT_LENGTH + " characters");
    }
    return text;
  }

  private String name(String field) throws Invalid {
    String name = string(field);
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
