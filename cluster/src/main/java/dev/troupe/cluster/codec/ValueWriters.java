package dev.troupe.cluster.codec;

import dev.troupe.process.Pid;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.Scalar;
import dev.troupe.process.message.Shape;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the writer for a value by its class. Writers hold no state, so all codecs share them. */
final class ValueWriters {
  private static final ClassValue<ValueWriter> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected ValueWriter computeValue(Class<?> type) {
          return derive(type);
        }
      };

  private ValueWriters() {}

  static ValueWriter of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  static void write(Output out, @Nullable Object value, Codec codec, int depth) {
    if (value == null) {
      out.writeByte(ValueKind.NULL);
    } else {
      of(value.getClass()).write(out, value, codec, depth);
    }
  }

  /** Writes a part, and names it by {@code step} if it is at fault. */
  static void writeUnder(String step, Output out, @Nullable Object value, Codec codec, int depth) {
    try {
      write(out, value, codec, depth);
    } catch (Flaw flaw) {
      throw flaw.under(step);
    }
  }

  static int deeper(int depth) {
    if (depth >= Messages.MAX_DEPTH) {
      throw Flaw.tooDeep();
    }
    return depth + 1;
  }

  private static ValueWriter derive(Class<?> type) {
    return switch (Shape.of(type)) {
      case Scalar scalar -> (out, value, _, _) -> Scalars.write(out, scalar, value);
      case Shape.Composite composite -> new RecordFormat(composite, Construction.of(composite));
      case Shape.Coded(var codec) ->
          codec.type() == type ? CodedTypes.formatOf(codec) : of(codec.type());
      case Shape.Constants owner ->
          owner.type() == type ? new EnumFormat(type, owner.codec()) : of(owner.type());
      case Shape.Handle.PID -> (out, value, codec, _) -> codec.pids.write(out, (Pid<?>) value);
      case Shape.Handle.LOCAL ->
          refusing("is a " + type.getName() + ", which cannot leave its node");
      case Shape.Container.OPTIONAL -> Containers::writeOptional;
      case Shape.Container _ -> collection(type, "");
      case Shape.Refused(String problem) -> collection(type, problem);
    };
  }

  private static ValueWriter collection(Class<?> type, String otherwise) {
    if (List.class.isAssignableFrom(type)) {
      return Containers::writeList;
    }
    if (Set.class.isAssignableFrom(type)) {
      return Containers::writeSet;
    }
    return Map.class.isAssignableFrom(type) ? Containers::writeMap : refusing(otherwise);
  }

  private static ValueWriter refusing(String problem) {
    return (_, _, _, _) -> {
      throw new Flaw(problem);
    };
  }
}
