package dev.troupe.protobuf;

import com.google.protobuf.Message;
import java.util.List;

/** Messages that differ only in the bits of a NaN are equal, so they must give equal bytes too. */
final class NotANumbers {
  private NotANumbers() {}

  /** Looks for the ones of a NaN's exponent, which spares most messages the walk. */
  static boolean mayBeIn(byte[] encoded) {
    for (int at = 1; at < encoded.length; at++) {
      if ((encoded[at] & 0x7F) == 0x7F && encoded[at - 1] < 0) {
        return true;
      }
    }
    return false;
  }

  /** An equal message in which each NaN is Java's own. */
  static Message unified(Message message) {
    Message.Builder copy = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              switch (field.getJavaType()) {
                case FLOAT, DOUBLE, MESSAGE -> copy.setField(field, unifiedValue(value));
                default -> {}
              }
            });
    return copy.buildPartial();
  }

  private static Object unifiedValue(Object value) {
    return switch (value) {
      case Float number when number.isNaN() -> Float.NaN;
      case Double number when number.isNaN() -> Double.NaN;
      case Message nested -> unified(nested);
      case List<?> repeated -> repeated.stream().map(NotANumbers::unifiedValue).toList();
      default -> value;
    };
  }
}
