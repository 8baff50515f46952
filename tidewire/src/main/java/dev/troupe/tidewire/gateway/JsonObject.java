package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.function.Consumer;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes one JSON object. Setting up Jackson's tree and generator takes longer than writing a whole
 * post, so Jackson only escapes the texts. The names of fields must need no escaping.
 */
final class JsonObject {
  private final StringBuilder json = new StringBuilder(256).append('{');

  JsonObject put(String field, String text) {
    name(field);
    quote(text);
    return this;
  }

  JsonObject put(String field, long number) {
    name(field).append(number);
    return this;
  }

  JsonObject put(String field, boolean flag) {
    name(field).append(flag);
    return this;
  }

  /** The value is JSON already. */
  JsonObject putJson(String field, String value) {
    name(field).append(value);
    return this;
  }

  JsonObject putTexts(String field, Collection<String> texts) {
    return putArray(field, texts, this::quote);
  }

  JsonObject putNumbers(String field, Collection<Long> numbers) {
    return putArray(field, numbers, json::append);
  }

  JsonObject putObjects(String field, Collection<JsonObject> objects) {
    return putArray(field, objects, json::append);
  }

  byte[] toBytes() {
    return toString().getBytes(UTF_8);
  }

  @Override
  public String toString() {
    String whole = json.append('}').toString();
    json.setLength(json.length() - 1);
    return whole;
  }

  private <T> JsonObject putArray(String field, Collection<T> elements, Consumer<T> write) {
    int start = name(field).append('[').length();
    for (T element : elements) {
      json.append(json.length() > start ? "," : "");
      write.accept(element);
    }
    json.append(']');
    return this;
  }

  private StringBuilder name(String field) {
    return json.append(json.length() > 1 ? ",\"" : "\"").append(field).append("\":");
  }

  /** What needs no escape is copied in runs. Half of a surrogate pair has no UTF-8, so it does. */
  private void quote(String text) {
    json.append('"');
    int copied = 0;
    for (int at = 0; at < text.length(); at++) {
      char each = text.charAt(at);
      if (each < ' ' || each == '"' || each == '\\') {
        json.append(text, copied, at);
        JsonStringEncoder.getInstance().quoteAsString(String.valueOf(each), json);
        copied = at + 1;
      } else if (Character.isSurrogate(each)) {
        if (Character.isBmpCodePoint(text.codePointAt(at))) {
          json.append(text, copied, at).append("\\u").append(Integer.toHexString(each));
          copied = at + 1;
        } else {
          at++;
        }
      }
    }
    json.append(copied == 0 ? text : text.substring(copied)).append('"');
  }
}
