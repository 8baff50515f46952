package dev.troupe.tidewire.chat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Lets a test delay or replace what one method of a real object does. */
public final class Detour {
  public interface RealCall {
    Object call();
  }

  public interface Change {
    Object apply(RealCall real);
  }

  private Detour() {}

  /** The real thing, but for one method, whose real call is given to {@code change}. */
  public static <T> T of(Class<T> type, Object real, String method, Change change) {
    InvocationHandler handler =
        (_, called, arguments) -> {
          RealCall call =
              () -> {
                try {
                  return called.invoke(real, arguments);
                } catch (ReflectiveOperationException failure) {
                  throw new IllegalStateException(failure);
                }
              };
          return called.getName().equals(method) ? change.apply(call) : call.call();
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
