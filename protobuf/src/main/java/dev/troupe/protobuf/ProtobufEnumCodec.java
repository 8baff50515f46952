package dev.troupe.protobuf;

import com.google.protobuf.ProtocolMessageEnum;
import dev.troupe.process.Bytes;
import dev.troupe.process.MessageCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The codec of every enum that {@code protoc} has generated. Each goes by its full name in the
 * {@code .proto} file, and its constants by their numbers, as they do within a message.
 */
public final class ProtobufEnumCodec<T extends ProtocolMessageEnum> implements MessageCodec<T> {
  private final Class<T> type;

  /** For the service loader, which then asks it {@link #forClass}. */
  @SuppressWarnings("unchecked")
  public ProtobufEnumCodec() {
    this((Class<T>) ProtocolMessageEnum.class);
  }

  private ProtobufEnumCodec(Class<T> type) {
    this.type = type;
  }

  @Override
  public MessageCodec<? extends T> forClass(Class<? extends T> member) {
    if (!member.isEnum()) {
      throw new IllegalArgumentException("use an enum that protoc has generated");
    }
    return new ProtobufEnumCodec<>(member);
  }

  @Override
  public Class<T> type() {
    return type;
  }

  @Override
  public String name() {
    return type.getEnumConstants()[0].getDescriptorForType().getFullName();
  }

  @Override
  public Bytes encode(T value) {
    return value.toString().equals("UNRECOGNIZED") // It alone has no number.
        ? Bytes.EMPTY
        : Bytes.copyOf(ByteBuffer.allocate(Integer.BYTES).putInt(value.getNumber()).array());
  }

  @Override
  public T decode(Bytes bytes) {
    return Arrays.stream(type.getEnumConstants())
        .filter(each -> encode(each).equals(bytes))
        .findAny()
        .orElseThrow();
  }
}
