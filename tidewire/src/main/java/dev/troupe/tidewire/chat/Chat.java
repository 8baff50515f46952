package dev.troupe.tidewire.chat;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildListener;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The chat service on one node. Users and rooms run once in the whole cluster and outlive their
 * nodes; a session runs where its client is, and its user follows it there in time.
 */
public final class Chat {
  /** The messages that cross nodes, for the node to register. */
  public static final List<Class<?>> MESSAGES =
      List.of(RoomMessage.class, UserMessage.class, UserMessage.Welcome.class, Notice.class);

  /** The most characters in the name of a user or a room. */
  public static final int MAX_NAME_LENGTH = 64;

  /** The most members that are listed. */
  public static final int MAX_LISTED = 1000;

  /** The most users that one session may watch. Further watches are ignored. */
  public static final int MAX_WATCHED = 1000;

  /** A user in so many rooms is refused another. */
  public static final int MAX_ROOMS_OF_USER = 1000;

  static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration TO_CHECK_MEMBERSHIP = Duration.ofSeconds(1);
  private static final int MAX_SESSIONS = 5_000_000;
  private static final String ROOM = "room";
  private static final String USER = "user";

  /** A client that cannot keep up is told of a gap, instead of filling the node's memory. */
  private static final SpawnOptions SESSION =
      SpawnOptions.LINKED.withMailbox(new MailboxLimit(4096, 16 << 20));

  private final Admission admission;
  private final Strays strays;
  private final State state;
  private final KeepAlive<RoomMessage> rooms;
  private final KeepAlive<UserMessage> users;
  private final DynamicSupervisor<Client, SessionMessage> sessions;

  /** Starts the service, with a {@code limit} for each room, user and session. */
  public Chat(Node node, RestartLimit limit) {
    this(node, limit, Porter.REST);
  }

  /** The same, with a user following its sessions once there has been calm for so long. */
  public Chat(Node node, RestartLimit limit, Duration beforeAMove) {
    admission = new Admission(node.nanoTime());
    strays = new Strays(beforeAMove, node.nanoTime());
    state = node.state();
    KeepAliveOptions options =
        KeepAliveOptions.DEFAULT
            .withPlacement(Placement.NEAR_CALLER)
            .withRestartLimit(limit)
            .withRest(new Backoff(limit.period(), limit.period().multipliedBy(8), 0));
    rooms = node.keepAlive(ROOM, name -> new Room(name, admission), options);
    users = node.keepAlive(USER, name -> new User(this, name), options);
    sessions = node.supervise(sessionSupervisor(limit));
    node.spawn(new Porter(node.cluster(), admission, strays));
  }

  /**
   * Starts a session for {@code client}, unless it has one. {@link Request.Close} ends it.
   *
   * @throws IllegalArgumentException unless the client's user {@link #isName is a name}
   */
  public CompletableFuture<Pid<SessionMessage>> open(Client client) {
    if (!isName(client.user())) {
      throw new IllegalArgumentException(
          "A user's name has 1 to " + MAX_NAME_LENGTH + " characters and no control characters");
    }
    return sessions.startChild(client);
  }

  /** The process of a room, for placing or inspecting it. */
  public Kept<?> room(String name) {
    return rooms.get(name);
  }

  /** The process of a user, for placing or inspecting it. */
  public Kept<?> user(String name) {
    return users.get(name);
  }

  /** The rooms that a user is a member of. The user follows whatever is written here. */
  public SharedSet<String> roomsOf(String user) {
    return state.set(roomsKey(user), String.class);
  }

  /** The sessions that a user has. */
  public Presence<Boolean> presenceOf(String user) {
    return state.presence("online/" + user, Boolean.class);
  }

  /** How many users and rooms run on this node. */
  public int usersAndRooms() {
    return users.localCount() + rooms.localCount();
  }

  /** Whether {@code text} may name a user or a room. */
  public static boolean isName(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= MAX_NAME_LENGTH;
  }

  /**
   * Whether every replica of a user's rooms says that {@code room} is not among them. One would not
   * do, since it may lack a join that has just been acknowledged, or was made beyond a cut.
   */
  CompletableFuture<Boolean> isSurelyOutside(String user, String room) {
    String key = roomsKey(user);
    List<String> homes = state.homes(key);
    var outside = new CompletableFuture<Boolean>();
    var awaited = new AtomicInteger(homes.size());
    for (String home : homes) {
      var _ =
          state
              .replica(home)
              .set(key, String.class)
              .contains(room)
              .whenComplete(
                  (member, failure) -> {
                    if (failure != null || member) {
                      outside.complete(false);
                    } else if (awaited.decrementAndGet() == 0) {
                      outside.complete(true);
                    }
                  });
    }
    return outside.completeOnTimeout(false, TO_CHECK_MEMBERSHIP.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static String roomsKey(String user) {
    return "rooms/" + user;
  }

  Admission admission() {
    return admission;
  }

  Strays strays() {
    return strays;
  }

  KeepAlive<RoomMessage> rooms() {
    return rooms;
  }

  KeepAlive<UserMessage> users() {
    return users;
  }

  /** Spread out, so that those who failed together do not return together. */
  static Duration retryDelay() {
    return Duration.ofMillis(ThreadLocalRandom.current().nextInt(100, 300));
  }

  private DynamicSupervisorSpec<Client, SessionMessage> sessionSupervisor(RestartLimit limit) {
    return DynamicSupervisorSpec.<Client, SessionMessage>launching(
            "sessions", (parent, client) -> parent.launch(new Session(this, client), SESSION))
        .withPolicy(ChildPolicy.DEFAULT.withLimit(limit))
        .withMaxChildren(MAX_SESSIONS)
        .withListener(
            new ChildListener<>() {
              @Override
              public void onRestarting(Client client, Reason reason) {
                client.onFailure(reason, true);
              }

              @Override
              public void onGaveUp(Client client, Reason reason) {
                client.onFailure(reason, false);
              }
            });
  }
}
