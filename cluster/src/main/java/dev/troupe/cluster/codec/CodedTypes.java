package dev.troupe.cluster.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.Bytes;
import dev.troupe.process.MessageCodec;
import dev.troupe.process.message.Component;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Shape;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;

/**
 * Writes a value that has a {@link MessageCodec} as a record with one field, its bytes. So whatever
 * skips, compares or merges encoded values needs to know no further kind.
 */
@SuppressWarnings("unused") // The methods are found by name.
final class CodedTypes {
  private CodedTypes() {}

  static RecordFormat formatOf(MessageCodec<Object> codec) {
    var bytes =
        new Component(
            "bytes",
            Bytes.class,
            Bytes.class,
            find("encode", Bytes.class, Object.class).bindTo(codec));
    return new RecordFormat(
        new Shape.Composite(codec.type(), List.of(bytes)),
        new Construction(find("decode", Object.class, Bytes.class).bindTo(codec), 0));
  }

  private static Bytes encode(MessageCodec<Object> codec, Object value) {
    try {
      return Objects.requireNonNull(codec.encode(value));
    } catch (IOException | RuntimeException failure) {
      throw Flaw.ofCodec(failure);
    }
  }

  private static Object decode(MessageCodec<Object> codec, Bytes bytes) {
    try {
      return Objects.requireNonNull(codec.decode(bytes));
    } catch (IOException | RuntimeException failure) {
      throw new DecodeException("The codec of " + codec.type().getName() + " refused", failure);
    }
  }

  private static MethodHandle find(String name, Class<?> result, Class<?> parameter) {
    try {
      return MethodHandles.lookup()
          .findStatic(CodedTypes.class, name, methodType(result, MessageCodec.class, parameter));
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError(name, missing);
    }
  }
}
