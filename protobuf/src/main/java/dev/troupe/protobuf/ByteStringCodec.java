package dev.troupe.protobuf;

import com.google.protobuf.ByteString;
import dev.troupe.process.Bytes;
import dev.troupe.process.MessageCodec;

/** Lets a record hold the content of a {@code bytes} field. */
public final class ByteStringCodec implements MessageCodec<ByteString> {
  /** For the service loader. */
  public ByteStringCodec() {}

  @Override
  public Class<ByteString> type() {
    return ByteString.class;
  }

  @Override
  public Bytes encode(ByteString value) {
    return Bytes.copyOf(value.toByteArray());
  }

  @Override
  public ByteString decode(Bytes bytes) {
    return ByteString.copyFrom(bytes.asBuffer());
  }

  @Override
  public int weigh(ByteString value) {
    return value.size();
  }
}
