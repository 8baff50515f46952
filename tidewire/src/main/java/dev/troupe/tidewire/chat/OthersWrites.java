package dev.troupe.tidewire.chat;

import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.topics.Position;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Wraps the handle of a user's rooms that an application gets. After each write through it, the
 * user is asked to bring the {@link MemberLists} into line, since it may not be running.
 *
 * @param room null for the handle of the whole map
 */
record OthersWrites(Chat chat, String user, @Nullable String room, Object handle)
    implements InvocationHandler {
  @SuppressWarnings("unchecked") // The proxy has the type of the handle.
  static SharedMap<String, SharedSet<Position>, Set<Position>> roomsOf(Chat chat, String user) {
    return new OthersWrites(chat, user, null, chat.storedRoomsOf(user)).as(SharedMap.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    boolean clearsAll = room == null && method.getName().equals("clear");
    var before = clearsAll ? chat.storedRoomsOf(user).read().thenApply(Map::keySet) : null;
    Object result;
    try {
      result = method.invoke(handle, arguments);
    } catch (InvocationTargetException thrown) {
      throw Objects.requireNonNull(thrown.getCause());
    }
    if (result instanceof Write write) {
      CompletableFuture<Set<String>> rooms =
          before != null
              ? before
              : CompletableFuture.completedFuture(
                  Set.of(room != null ? room : (String) arguments[0]));
      return new JointWrite(
          List.of(write), () -> rooms.thenCompose(all -> chat.backend().relist(user, all)));
    }
    return result instanceof SharedSet<?> entry
        ? new OthersWrites(chat, user, (String) arguments[0], entry).as(SharedSet.class)
        : result;
  }

  private <T> T as(Class<T> type) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, this));
  }
}
