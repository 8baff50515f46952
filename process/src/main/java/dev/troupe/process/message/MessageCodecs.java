package dev.troupe.process.message;

import dev.troupe.process.MessageCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link MessageCodec} of a class. That depends only on the class and the class path, and
 * never on the thread or the node that asks, so the answer can be remembered.
 */
final class MessageCodecs {
  private static final ClassLoader OWN_LOADER = MessageCodec.class.getClassLoader();

  private MessageCodecs() {}

  /** Null if no codec takes the class. Of several, that for the narrowest type counts. */
  static @Nullable Shape shapeOf(Class<?> type) {
    List<MessageCodec<?>> fitting =
        visibleTo(type).stream().filter(codec -> codec.type().isAssignableFrom(type)).toList();
    if (fitting.isEmpty()) {
      return null;
    }
    List<MessageCodec<?>> narrowest =
        fitting.stream()
            .filter(
                codec ->
                    fitting.stream().allMatch(other -> other.type().isAssignableFrom(codec.type())))
            .toList();
    if (narrowest.size() != 1) {
      return new Shape.Refused(
          "is a %s, which has several codecs; keep one of %s"
              .formatted(
                  type.getName(),
                  fitting.stream().map(codec -> codec.getClass().getName()).toList()));
    }
    try {
      return new Shape.Coded(narrow(narrowest.getFirst(), type));
    } catch (IllegalArgumentException refusal) {
      return new Shape.Refused("is a " + type.getName() + "; " + refusal.getMessage());
    }
  }

  @SuppressWarnings("unchecked") // It is given only values of that class.
  private static <T> MessageCodec<Object> narrow(MessageCodec<T> codec, Class<?> type) {
    return (MessageCodec<Object>) codec.forClass(type.asSubclass(codec.type()));
  }

  private static List<MessageCodec<?>> visibleTo(Class<?> type) {
    Map<Class<?>, MessageCodec<?>> codecs = new LinkedHashMap<>();
    addFrom(OWN_LOADER, codecs);
    if (type.getClassLoader() instanceof ClassLoader loader && loader != OWN_LOADER) {
      addFrom(loader, codecs);
    }
    return List.copyOf(codecs.values());
  }

  private static void addFrom(ClassLoader loader, Map<Class<?>, MessageCodec<?>> codecs) {
    for (MessageCodec<?> codec : ServiceLoader.load(MessageCodec.class, loader)) {
      codecs.putIfAbsent(codec.getClass(), codec);
    }
  }
}
