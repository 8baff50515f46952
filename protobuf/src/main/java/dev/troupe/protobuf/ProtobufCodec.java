package dev.troupe.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.troupe.process.Bytes;
import dev.troupe.process.MessageCodec;
import java.io.IOException;

/**
 * The codec of every message that {@code protoc} has generated. Each goes by its full name in the
 * {@code .proto} file, so its Java class may move.
 */
public final class ProtobufCodec<T extends Message> implements MessageCodec<T> {
  private static final int OBJECT_BYTES = 40;
  private static final int SLOT_BYTES = 8;

  /** Folders of format 7 and before hold messages as deep as their writer's stack allowed. */
  private static final int DEEPEST_READ = 10_000;

  private final Class<T> type;
  private final Message prototype;
  private final Schema schema;

  /** For the service loader, which then asks it {@link #forClass}. */
  @SuppressWarnings("unchecked")
  public ProtobufCodec() {
    this((Class<T>) Message.class, Empty.getDefaultInstance());
  }

  private ProtobufCodec(Class<T> type, Message prototype) {
    this.type = type;
    this.prototype = prototype;
    try {
      schema = new Schema(prototype);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("its extensions cannot be loaded: " + failure, failure);
    }
  }

  @Override
  public MessageCodec<? extends T> forClass(Class<? extends T> member) {
    try {
      return new ProtobufCodec<>(
          member, (Message) member.getMethod("getDefaultInstance").invoke(null));
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("use a class that protoc has generated", failure);
    }
  }

  @Override
  public Class<T> type() {
    return type;
  }

  @Override
  public String name() {
    return prototype.getDescriptorForType().getFullName();
  }

  @Override
  public Bytes encode(T value) throws IOException {
    schema.check(value);
    byte[] bytes = serialize(value);
    return Bytes.copyOf(NotANumbers.mayBeIn(bytes) ? serialize(NotANumbers.unified(value)) : bytes);
  }

  private static byte[] serialize(Message value) throws IOException {
    byte[] bytes = new byte[value.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.useDeterministicSerialization(); // Sorts the entries of maps.
    value.writeTo(out);
    return bytes;
  }

  @Override
  public T decode(Bytes bytes) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes.toArray());
    in.setRecursionLimit(DEEPEST_READ);
    Message message = prototype.getParserForType().parsePartialFrom(in, schema.extensions);
    in.checkLastTagWas(0);
    return type.cast(message);
  }

  @Override
  public int weigh(T value) {
    return Math.clamp(value.getSerializedSize() + overheadOf(value), 0, Integer.MAX_VALUE);
  }

  /**
   * What the objects take beyond their content, which is most of a message of small parts. The
   * middle element stands for all of a repeated field.
   */
  private static long overheadOf(Message message) {
    long bytes = OBJECT_BYTES;
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      int count = field.isRepeated() ? message.getRepeatedFieldCount(field) : 1;
      long each =
          switch (field.getJavaType()) {
            case STRING, BYTE_STRING -> OBJECT_BYTES;
            case MESSAGE -> {
              if (field.isRepeated()) {
                yield count == 0
                    ? 0
                    : overheadOf((Message) message.getRepeatedField(field, count / 2));
              }
              yield message.hasField(field) ? overheadOf((Message) message.getField(field)) : 0;
            }
            default -> 0;
          };
      bytes += count * (SLOT_BYTES + each);
    }
    return Math.min(bytes, Integer.MAX_VALUE);
  }
}
