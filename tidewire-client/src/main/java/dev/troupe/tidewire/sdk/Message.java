package dev.troupe.tidewire.sdk;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One JSON object of the protocol. A field that is missing reads as empty, zero or false. */
record Message(JsonObject json) {
  private static final Gson STRICT =
      new GsonBuilder()
          .setStrictness(Strictness.STRICT)
          .serializeNulls()
          .disableHtmlEscaping()
          .create();

  /**
   * Reads to any depth, which needs no recursion. The server bounds what it takes.
   *
   * @throws JsonParseException if it is not JSON
   * @throws IllegalStateException if it is no object
   */
  static Message parse(String text) {
    var reader = new JsonReader(new StringReader(text));
    reader.setNestingLimit(Integer.MAX_VALUE);
    return new Message(JsonParser.parseReader(reader).getAsJsonObject());
  }

  static Message typed(String type) {
    return new Message(new JsonObject()).put("type", type);
  }

  static Message failure(String type, String reason) {
    return typed(type).put("reason", reason);
  }

  /** It leaves out a null. */
  Message put(String field, @Nullable String text) {
    return put(field, text == null ? null : new JsonPrimitive(text));
  }

  Message put(String field, long number) {
    return put(field, new JsonPrimitive(number));
  }

  Message put(String field, boolean flag) {
    return put(field, new JsonPrimitive(flag));
  }

  Message put(String field, @Nullable JsonElement value) {
    if (value == null) {
      json.remove(field);
    } else {
      json.add(field, value);
    }
    return this;
  }

  /**
   * As the server reads it.
   *
   * @throws IllegalArgumentException for a number that JSON lacks, or half of a surrogate pair
   */
  String encode() {
    String text = STRICT.toJson(json);
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("A text must be Unicode");
    }
    return text;
  }

  Message copy() {
    return new Message(json.deepCopy());
  }

  String type() {
    return text("type");
  }

  boolean is(String type) {
    return type().equals(type);
  }

  String room() {
    return text("room");
  }

  String reason() {
    return text("reason");
  }

  @Nullable String optional(String field) {
    return json.get(field) instanceof JsonPrimitive value ? value.getAsString() : null;
  }

  String text(String field) {
    String text = optional(field);
    return text == null ? "" : text;
  }

  long number(String field) {
    return json.get(field) instanceof JsonPrimitive value && value.isNumber()
        ? value.getAsLong()
        : 0;
  }

  boolean flag(String field) {
    return json.get(field) instanceof JsonPrimitive value && value.getAsBoolean();
  }

  List<String> texts(String field) {
    return items(field, JsonElement::getAsString);
  }

  <T> List<T> objects(String field, Function<Message, T> read) {
    return items(field, item -> read.apply(new Message(item.getAsJsonObject())));
  }

  <T> List<T> items(String field, Function<JsonElement, T> read) {
    var items = new ArrayList<T>();
    if (json.get(field) instanceof JsonArray array) {
      array.forEach(item -> items.add(read.apply(item)));
    }
    return Collections.unmodifiableList(items);
  }
}
