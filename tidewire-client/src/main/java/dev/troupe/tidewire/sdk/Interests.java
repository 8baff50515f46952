package dev.troupe.tidewire.sdk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Watches and listens. The server forgets them with a connection, so this makes them again. Any
 * thread may add and remove them.
 */
final class Interests {
  private static final int MAX_WATCHED = 1000;
  private static final int MAX_LISTENED = 32;
  private static final long WATCH_AGAIN_MILLIS = 10_000;
  private static final long LISTEN_AGAIN_MILLIS = 2000;
  private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,64}");

  private final Platform platform;
  private final Requests requests;
  private final Set<String> users = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Set<String> rooms = Collections.synchronizedSet(new HashSet<>());
  private @Nullable Connection connection;
  private boolean watchesReads;

  Interests(Platform platform, Requests requests) {
    this.platform = platform;
    this.requests = requests;
  }

  void use(@Nullable Connection signedIn) {
    connection = signedIn;
    new ArrayList<>(users).forEach(this::sendWatch);
    if (watchesReads) {
      sendWatchReads();
    }
  }

  void onNotice(Message notice) {
    if (notice.is("live")) {
      sendListen(notice.room());
    } else if (notice.is("watch_refused")
        && !notice.reason().equals("forbidden")
        && connection != null) {
      connection.after(WATCH_AGAIN_MILLIS, () -> sendWatch(notice.text("user")));
    }
  }

  void watchReads() {
    platform.execute(
        () -> {
          if (!watchesReads) {
            watchesReads = true;
            sendWatchReads();
          }
        });
  }

  void watch(String user) {
    if (add(users, user, MAX_WATCHED)) {
      platform.execute(() -> sendWatch(user));
    }
  }

  void unwatch(String user) {
    if (users.remove(user)) {
      withConnection(it -> it.tell(Message.typed("unwatch").put("user", user)));
    }
  }

  void listen(String room) {
    if (add(rooms, room, MAX_LISTENED)) {
      platform.execute(() -> sendListen(room));
    }
  }

  void unlisten(String room) {
    if (rooms.remove(room)) {
      withConnection(it -> it.tellInTurn(Message.typed("unlisten").put("room", room)));
    }
  }

  private void withConnection(Consumer<Connection> action) {
    platform.execute(
        () -> {
          if (connection != null) {
            action.accept(connection);
          }
        });
  }

  private void sendWatch(String user) {
    if (connection != null && users.contains(user)) {
      connection.tell(Message.typed("watch").put("user", user));
    }
  }

  private void sendWatchReads() {
    ask(Message.typed("watch_reads"), 0, this::sendWatchReads);
  }

  private void sendListen(String room) {
    if (rooms.contains(room)) {
      ask(Message.typed("listen").put("room", room), LISTEN_AGAIN_MILLIS, () -> sendListen(room));
    }
  }

  private void ask(Message request, long pauseMillis, Runnable again) {
    Connection asked = connection;
    if (asked != null) {
      asked
          .ask(request)
          .thenAccept(
              answer -> {
                long delay = requests.retryDelay(answer);
                if (delay != Requests.HOPELESS) {
                  asked.after(pauseMillis + delay, again);
                }
              });
    }
  }

  /** Returns whether the name is new. */
  private static boolean add(Set<String> names, String name, int most) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "A name has 1 to 64 characters, and no control characters");
    }
    synchronized (names) {
      if (names.size() >= most && !names.contains(name)) {
        throw new IllegalArgumentException(
            "A client may have " + most + " of these. End another first");
      }
      return names.add(name);
    }
  }
}
