package dev.troupe.process.message;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Recipient;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The check that every send makes. */
public final class Messages {
  /** How deep records and collections may be nested, so that no walk overflows a stack. */
  public static final int MAX_DEPTH = 100;

  private static final ClassValue<Boolean> IS_GENERIC =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return (type.getTypeParameters().length > 0 && !Recipient.class.isAssignableFrom(type))
              || Collection.class.isAssignableFrom(type)
              || Map.class.isAssignableFrom(type);
        }
      };

  private Messages() {}

  /**
   * What to check and send in place of a message. That is the message itself, unless Kotlin is in
   * use and it has collections that {@link KotlinCollections} copies.
   */
  public static <M> M frozen(M message) {
    return KotlinCollections.IS_KOTLIN_IN_USE ? KotlinCollections.freeze(message) : message;
  }

  /** Refuses a message whose type has arguments, as a collection's has, unless it is a pid. */
  public static void requireNoTypeArguments(Object message, Object recipient) {
    Class<?> type = Traced.unwrap(message).getClass();
    if (IS_GENERIC.get(type)) {
      throw new InvalidMessageException(
          "A %s cannot be sent to %s by itself, since nothing would check its type arguments; put it into a record that has none"
              .formatted(type.getName(), recipient));
    }
  }

  /**
   * Checks that a message is deeply immutable. Fields may be null; the message may not.
   *
   * @return an estimate of its bytes on the heap, at most {@link Integer#MAX_VALUE}
   * @throws InvalidMessageException naming the field at fault
   */
  public static int weigh(@Nullable Object message) {
    if (message == null) {
      throw new InvalidMessageException("The message is null; send a record or an enum constant");
    }
    try {
      long weight = MessageSizer.add(0, message, 0, null);
      if (weight > MessageSizer.QUICK_LIMIT) {
        weight = MessageSizer.add(0, message, 0, SeenParts.ofOneMessage());
      }
      return (int) Math.min(weight, Integer.MAX_VALUE);
    } catch (Flaw flaw) {
      throw flaw.in(message);
    }
  }
}
