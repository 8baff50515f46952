package dev.troupe.process;

import java.io.IOException;

/**
 * Lets an immutable class that is no record be a message, a part of one, or a stored value.
 *
 * <p>Register it as a {@linkplain java.util.ServiceLoader service}: name it in the resource {@code
 * META-INF/services/dev.troupe.process.MessageCodec}, or with {@code provides} in a named module.
 * It must be thread-safe.
 *
 * <p><b>A codec vouches that its values never change.</b> Processes on one node share them, and
 * nothing looks inside.
 *
 * <p>If equal values do not encode to equal bytes, a class that is stored needs an {@code equals}.
 */
public interface MessageCodec<T> {
  /** The class or interface whose values this takes, with those of its subclasses. */
  Class<T> type();

  /**
   * The bytes of a value. Equal values must give equal bytes, if they are to be elements or keys.
   */
  Bytes encode(T value) throws IOException;

  /**
   * The value again, perhaps from another version of the application. If this throws, the value is
   * unreadable: a message's loss is signalled, and what is stored stays as it is.
   */
  T decode(Bytes bytes) throws IOException;

  /**
   * The name under which values are sent and stored, unless the class has a {@link TypeName}. Never
   * change it.
   */
  default String name() {
    return type().getName();
  }

  /**
   * Roughly the bytes that a value takes on the heap. Every send asks, so make it quick if you can.
   */
  default int weigh(T value) throws IOException {
    return encode(value).length();
  }

  /**
   * The codec for one class among {@link #type}, which may be that itself. Override this for a
   * family of types that each have a name of their own, as generated classes do. An enum among them
   * goes by that name too, and its constants by their bytes.
   *
   * @throws IllegalArgumentException saying why that class cannot be sent
   */
  default MessageCodec<? extends T> forClass(Class<? extends T> member) {
    return this;
  }
}
