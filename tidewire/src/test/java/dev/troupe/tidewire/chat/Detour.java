package dev.troupe.tidewire.chat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;

/** Lets a test delay or replace what one method of a real object does. */
public final class Detour {
  public record RealCall(Object real, Method method, List<Object> arguments) {
    public Object call() {
      try {
        return method.invoke(real, arguments.toArray());
      } catch (ReflectiveOperationException failure) {
        throw new IllegalStateException(failure);
      }
    }
  }

  public interface Change {
    Object apply(RealCall real);
  }

  private Detour() {}

  /** The real thing, but for one method, whose real call is given to {@code change}. */
  public static <T> T of(Class<T> type, Object real, String method, Change change) {
    InvocationHandler handler =
        (_, called, arguments) -> {
          var call =
              new RealCall(real, called, arguments == null ? List.of() : Arrays.asList(arguments));
          return called.getName().equals(method) ? change.apply(call) : call.call();
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
