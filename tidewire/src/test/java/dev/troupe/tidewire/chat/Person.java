package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.fail;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A client that keeps its positions, and all that it is told. */
public final class Person implements Client {
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  public final Map<String, Position> positions = new ConcurrentHashMap<>();
  public final BlockingQueue<Event<Post>> events = new LinkedBlockingQueue<>();
  public final BlockingQueue<Notice> notices = new LinkedBlockingQueue<>();
  public final CompletableFuture<Reason> failure = new CompletableFuture<>();
  final CompletableFuture<Long> dismissedAt = new CompletableFuture<>();
  public volatile CompletableFuture<?> reading = CompletableFuture.completedFuture(true);
  volatile Runnable beforeCapacity = () -> {};
  volatile Duration forEachReplayedPost = Duration.ZERO;
  volatile @Nullable Cursor cursor;

  volatile boolean keepsCursor = true;

  /** If it keeps this, it brings no cursor. */
  volatile @Nullable Map<String, Position> left;

  volatile Supplier<CompletableFuture<Boolean>> connected = Client.super::isConnected;

  private final String name;
  private volatile @Nullable Pid<SessionMessage> session;
  private volatile boolean returning;

  public Person(Chat chat, String name, String... rooms) {
    this(chat, name, (Map<String, Position>) null, rooms);
  }

  Person(Chat chat, String name, @Nullable Map<String, Position> left, String... rooms) {
    this.name = name;
    this.left = left;
    signIn(chat);
    for (String room : rooms) {
      send(new Request.Join(0, room));
      next(Notice.Done.class);
    }
  }

  void signIn(Chat chat) {
    Pid<SessionMessage> last = session;
    // A session that has just ended passes for running until its supervisor has heard of that.
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (chat.open(this).join().equals(last) && System.nanoTime() - deadline < 0) {
      Thread.yield();
    }
    next(Notice.SignedIn.class);
    returning = true;
  }

  @Override
  public String user() {
    return name;
  }

  @Override
  public Optional<Map<String, Position>> positions() {
    return returning ? Optional.of(positions) : Optional.empty();
  }

  @Override
  public Optional<Cursor> cursor() {
    return Optional.ofNullable(returning && left == null && keepsCursor ? cursor : null);
  }

  @Override
  public Optional<Map<String, Position>> left() {
    return Optional.ofNullable(left);
  }

  @Override
  public CompletableFuture<Boolean> isConnected() {
    return connected.get();
  }

  @Override
  public void onStart(Pid<SessionMessage> started) {
    session = started;
  }

  @Override
  public void onEvent(Event<Post> event) throws Exception {
    reading.get();
    switch (event) {
      case Event.Published<Post> post -> positions.put(post.topic(), post.position());
      case Event.Live<Post> live -> positions.put(live.topic(), live.position());
      case Event.Gap<Post> gap -> positions.put(gap.topic(), gap.position());
      case Event.Suspended<Post> _ -> {}
    }
    events.add(event);
  }

  @Override
  public void onNotice(Notice notice) {
    if (notice instanceof Notice.Left(var room, _)
        && positions.remove(room) instanceof Position last
        && left instanceof Map<String, Position> earlier) {
      var later = new HashMap<>(earlier);
      later.put(room, last);
      left = later;
    } else if (notice instanceof Notice.Rejoined(var room, var position, _)) {
      positions.put(room, position);
    }
    if (notice instanceof Notice.WithCursor news && news.cursor() != null) {
      cursor = news.cursor();
    }
    notices.add(notice);
  }

  @Override
  public void awaitCapacity() {
    beforeCapacity.run();
    LockSupport.parkNanos(forEachReplayedPost.toNanos());
  }

  @Override
  public void onDismissed() {
    dismissedAt.complete(System.nanoTime());
  }

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    failure.complete(reason);
  }

  public Pid<SessionMessage> session() {
    return Objects.requireNonNull(session);
  }

  public void send(Request request) {
    session().send(request);
  }

  /**
   * Changes all these rooms at once, and returns when each change is done. One that runs out of its
   * 3 s is sent again, as a client would.
   */
  public void insist(List<String> rooms, BiFunction<Long, String, Request> change) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    var sentAt = new long[rooms.size()];
    LongConsumer ask =
        tag -> {
          sentAt[(int) tag] = System.nanoTime();
          send(change.apply(tag, rooms.get((int) tag)));
        };
    LongStream.range(0, rooms.size()).forEach(ask);
    for (int open = rooms.size(); open > 0; ) {
      Notice.Answer answer = next(Notice.Answer.class);
      long now = System.nanoTime();
      if (answer instanceof Notice.Done) {
        open--;
      } else if (now - sentAt[(int) answer.tag()] >= ChangeQueue.ANSWER_WITHIN.toNanos()
          && now - deadline < 0) {
        System.out.println(name + " sends a change again after " + answer);
        ask.accept(answer.tag());
      } else {
        fail(name + " was told " + answer);
      }
    }
  }

  /** Posts, and returns the answer. */
  Notice.Answer say(String room, String text, @Nullable String key) {
    send(new Request.Say(7, room, text, key, System.nanoTime()));
    return next(Notice.Answer.class);
  }

  public Notice.Answer say(String room, String text) {
    return say(room, text, null);
  }

  /** Skips notices of other types. */
  public <N extends Notice> N next(Class<N> type) {
    Notice notice = take(notices);
    return type.isInstance(notice) ? type.cast(notice) : next(type);
  }

  /** The room of the next {@link Notice.Left}. Skips other notices. */
  String nextLeft() {
    return next(Notice.Left.class).room();
  }

  /** As {@link #hearUpTo}, for all that it has got so far. */
  List<String> takeHeard() {
    var heard = new ArrayList<String>();
    while (events.poll() instanceof Event<Post> event) {
      note(event, heard);
    }
    return heard;
  }

  /** The texts of the posts up to {@code last}, with the type's name for any event but Live. */
  public List<String> hearUpTo(String last) {
    var heard = new ArrayList<String>();
    while (heard.isEmpty() || !heard.getLast().equals(last)) {
      note(take(events), heard);
    }
    return heard;
  }

  private static void note(Event<Post> event, List<String> heard) {
    switch (event) {
      case Event.Published<Post> post -> heard.add(post.message().text());
      case Event.Live<Post> _ -> {}
      case Event<Post> other -> heard.add(other.getClass().getSimpleName());
    }
  }

  private <T> T take(BlockingQueue<T> queue) {
    try {
      T taken = queue.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
      return taken != null ? taken : fail(name + " was told nothing more");
    } catch (InterruptedException interruption) {
      throw new IllegalStateException(interruption);
    }
  }
}
