package dev.troupe.state;

/** A key was used as one type but holds another. */
public final class WrongTypeException extends RuntimeException {
  /** With the two types, such as {@code set<String>} and {@code counter}. */
  public WrongTypeException(String key, String wanted, String held) {
    super(describe(key, wanted, held));
  }

  private WrongTypeException(String message) {
    super(message);
  }

  /** The key holds a record or enum whose name no registered class has. */
  public static WrongTypeException unregisteredIn(String key) {
    return new WrongTypeException(
        ("'%s' holds a record or enum that is not registered here. If its class was moved or renamed,"
                + " declare the old name in @TypeName's 'formerly'. Otherwise register it, or clear the value")
            .formatted(key));
  }

  /** The message, which a refused write has as its detail. */
  public static String describe(String key, String wanted, String held) {
    return "'%s' holds a %s, not a %s. Use another key, or delete this one first"
        .formatted(key, held, wanted);
  }
}
