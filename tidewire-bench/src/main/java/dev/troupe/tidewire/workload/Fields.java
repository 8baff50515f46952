package dev.troupe.tidewire.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One JSON object, read field by field, so that whatever nobody asked for can be refused. */
final class Fields {
  private final JsonNode object;
  private final String where;
  private final Set<String> known = new TreeSet<>();

  Fields(JsonNode object, String where) {
    if (!object.isObject()) {
      throw new InvalidWorkloadException(where + " must be a JSON object");
    }
    this.object = object;
    this.where = where;
  }

  boolean has(String name) {
    known.add(name);
    return object.has(name);
  }

  JsonNode required(String name) {
    if (!has(name)) {
      throw new InvalidWorkloadException("%s needs the field '%s'".formatted(where, name));
    }
    return object.get(name);
  }

  Fields object(String name) {
    JsonNode value = has(name) ? required(name) : JsonNodeFactory.instance.objectNode();
    return new Fields(value, "'" + name + "'");
  }

  long anyLong(String name) {
    JsonNode value = required(name);
    check(value.isIntegralNumber() && value.canConvertToLong(), name, "a whole number");
    return value.longValue();
  }

  int whole(String name, int least, int most) {
    JsonNode value = required(name);
    check(
        isWhole(value, least, most),
        name,
        most == Integer.MAX_VALUE
            ? "a whole number, at least " + least
            : "a whole number from %d to %d".formatted(least, most));
    return value.intValue();
  }

  int whole(String name, int least, int most, int otherwise) {
    return has(name) ? whole(name, least, most) : otherwise;
  }

  double number(String name) {
    JsonNode value = required(name);
    check(
        value.isNumber() && value.doubleValue() >= 0 && Double.isFinite(value.doubleValue()),
        name,
        "a number, at least 0");
    return value.doubleValue();
  }

  double number(String name, double otherwise) {
    return has(name) ? number(name) : otherwise;
  }

  double positive(String name) {
    JsonNode value = required(name);
    check(value.isNumber() && value.doubleValue() > 0, name, "a number above 0");
    return number(name);
  }

  double positive(String name, double otherwise) {
    return has(name) ? positive(name) : otherwise;
  }

  double share(String name, double otherwise) {
    double share = number(name, otherwise);
    check(share <= 1, name, "a number from 0 to 1");
    return share;
  }

  boolean flag(String name) {
    check(!has(name) || required(name).isBoolean(), name, "true or false");
    return has(name) && required(name).booleanValue();
  }

  String text(String name) {
    check(required(name).isString(), name, "a string");
    return required(name).stringValue();
  }

  <E extends Enum<E>> E choice(String name, Class<E> type) {
    E[] choices = type.getEnumConstants();
    List<String> words =
        Arrays.stream(choices).map(choice -> choice.name().toLowerCase(Locale.ROOT)).toList();
    check(words.contains(text(name)), name, "one of " + words);
    return choices[words.indexOf(text(name))];
  }

  <E extends Enum<E>> E choice(String name, E otherwise) {
    return has(name) ? choice(name, otherwise.getDeclaringClass()) : otherwise;
  }

  Workload.Range range(String name, int least, int most, Workload.Range otherwise) {
    if (!has(name)) {
      return otherwise;
    }
    JsonNode pair = required(name);
    check(
        pair.isArray()
            && pair.size() == 2
            && isWhole(pair.get(0), least, most)
            && isWhole(pair.get(1), pair.get(0).intValue(), most),
        name,
        "[min, max] with %d <= min <= max <= %d".formatted(least, most));
    return new Workload.Range(pair.get(0).intValue(), pair.get(1).intValue());
  }

  List<JsonNode> list(String name) {
    check(required(name).isArray(), name, "a list");
    return List.copyOf(required(name).values());
  }

  /** Reads {@code list}, which is the field {@code name} or a part of it, as node numbers. */
  List<Integer> nodes(String name, JsonNode list, int nodes) {
    String expected = "made of distinct node numbers from 0 to " + (nodes - 1);
    check(list.isArray() && !list.isEmpty(), name, expected);
    List<Integer> numbers = new ArrayList<>();
    for (JsonNode node : list) {
      check(isWhole(node, 0, nodes - 1) && !numbers.contains(node.intValue()), name, expected);
      numbers.add(node.intValue());
    }
    return List.copyOf(numbers);
  }

  void check(boolean holds, String name, String expected) {
    if (!holds) {
      String given = object.has(name) ? object.get(name).toString() : "its default";
      throw new InvalidWorkloadException(
          "'%s' in %s must be %s, not %s".formatted(name, where, expected, given));
    }
  }

  void refuseUnknown() {
    for (String name : object.propertyNames()) {
      if (!known.contains(name)) {
        throw new InvalidWorkloadException(
            "Unknown field '%s' in %s. Known fields: %s".formatted(name, where, known));
      }
    }
  }

  private static boolean isWhole(JsonNode value, int least, int most) {
    return value.isIntegralNumber()
        && value.canConvertToInt()
        && value.intValue() >= least
        && value.intValue() <= most;
  }
}
