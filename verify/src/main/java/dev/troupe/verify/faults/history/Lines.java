package dev.troupe.verify.faults.history;

import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A fact as text, for {@code grep}: the time, the record's name and its fields, between tabs. */
final class Lines {
  private record Form(Constructor<?> constructor, RecordComponent[] fields) {}

  private static final Map<String, Form> FORMS =
      records(Fact.class)
          .collect(
              Collectors.toMap(
                  Class::getSimpleName,
                  type -> new Form(type.getConstructors()[0], type.getRecordComponents())));

  private Lines() {}

  static String write(long time, Fact fact) {
    String kind = fact.getClass().getSimpleName();
    var line = new StringBuilder().append(time).append('\t').append(kind);
    try {
      for (RecordComponent field : form(kind).fields()) {
        String value = field.getAccessor().invoke(fact).toString();
        line.append('\t').append(value.replace('\t', ' ').replace('\n', ' '));
      }
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
    return line.toString();
  }

  static Entry<Fact> read(Life life, String line) {
    String[] words = line.split("\t", -1);
    Form form = form(words[1]);
    var values = new Object[form.fields().length];
    for (int index = 0; index < values.length; index++) {
      values[index] = parse(form.fields()[index].getType(), words[index + 2]);
    }
    try {
      var fact = (Fact) form.constructor().newInstance(values);
      return new Entry<>(Long.parseLong(words[0]), life, fact);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static Object parse(Class<?> type, String word) {
    return switch (type.getName()) {
      case "long" -> Long.valueOf(word);
      case "int" -> Integer.valueOf(word);
      case "boolean" -> Boolean.valueOf(word);
      default -> word;
    };
  }

  private static Form form(String kind) {
    Form form = FORMS.get(kind);
    if (form == null) {
      throw new IllegalArgumentException(kind + " is no fact; is the history of another version?");
    }
    return form;
  }

  private static Stream<Class<?>> records(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(Lines::records);
  }
}
