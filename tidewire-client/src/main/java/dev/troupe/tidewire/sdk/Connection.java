package dev.troupe.tidewire.sdk;

import com.google.gson.JsonParseException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket. It matches answers to requests, keeps to the server's rate, and notices silence.
 */
final class Connection implements Platform.Events {
  private static final int MAX_MESSAGE_BYTES = 64 << 10;
  private static final long ANSWER_MILLIS = 15_000;
  private static final long CLEAR_LINK_MILLIS = 2000;
  private static final long BEAT_MILLIS = 3000;
  private static final int SILENT_BEATS_UNTIL_PING = 2;
  private static final int SILENT_BEATS_UNTIL_LOST = 5;

  /** The server allows more of both, since the network can deliver frames in a bunch. */
  private static final double SHARE_OF_THE_RATE = 0.9;

  private static final int SECONDS_SAVED_UP = 2;

  interface Owner {
    void onOpen(Connection connection);

    void onNotice(Connection connection, Message notice);

    void onEnd(Ending ending);
  }

  private record Frame(String text, int cost, Runnable onTurn) {}

  private static final class Question {
    final CompletableFuture<Message> answer = new CompletableFuture<>();

    /** Null until it has been sent. */
    @Nullable Runnable cancelTimeout;
  }

  private final Platform platform;
  private final Owner owner;
  private final Platform.Socket socket;
  private final double rate;
  private final Queue<Frame> requests = new ArrayDeque<>();

  /** Watches. A new connection has up to 1,000 of them, so they give way. */
  private final Queue<Frame> others = new ArrayDeque<>();

  private final Map<Long, Question> unanswered = new LinkedHashMap<>();
  private final Map<Object, Runnable> timers = new HashMap<>();
  private final List<String> pieces = new ArrayList<>();
  private double credit;
  private long countedAt;
  private long lastId;

  /** The id of a ping that has just been sent, or 0. */
  private long lastPing;

  /** Counts the signs of a long message on its way, in either direction. */
  private long transfers;

  private int silentBeats;
  private boolean isOpen;
  private boolean isWaitingForCredit;
  private boolean hasEnded;

  Connection(Platform platform, String url, int framesPerSecond, Owner owner) {
    this.platform = platform;
    this.owner = owner;
    rate = SHARE_OF_THE_RATE * framesPerSecond;
    credit = SECONDS_SAVED_UP * rate;
    countedAt = platform.steadyMillis();
    socket = platform.open(url, this);
    after(BEAT_MILLIS, this::beat);
  }

  /** Sends at once, whatever the rate. */
  void sendNow(Message message) {
    socket.send(message.json().toString());
  }

  /** Sends it once no request waits. */
  void tell(Message message) {
    enqueue(others, message, () -> {});
  }

  /** Sends it in order with the requests. */
  void tellInTurn(Message message) {
    enqueue(requests, message, () -> {});
  }

  /** It always completes, if need be with an answer of its own making. */
  CompletableFuture<Message> ask(Message request) {
    long id = ++lastId;
    var question = new Question();
    unanswered.put(id, question);
    Runnable onTurn =
        () ->
            question.cancelTimeout =
                afterTimeToAnswer(() -> settle(id, Message.failure("unconfirmed", "timeout")));
    if (hasEnded) {
      settle(id, null);
    } else {
      String fault = enqueue(requests, request.copy().put("id", id), onTurn);
      if (fault != null) {
        settle(id, Message.failure("error", "invalid").put("message", fault));
      }
    }
    return question.answer;
  }

  /** Runs an action later, unless the connection has ended or the result has been run. */
  Runnable after(long millis, Runnable action) {
    var key = new Object();
    if (!hasEnded) {
      timers.put(
          key,
          platform.after(
              millis,
              () -> {
                if (timers.remove(key) != null) {
                  action.run();
                }
              }));
    }
    return () -> {
      Runnable cancel = timers.remove(key);
      if (cancel != null) {
        cancel.run();
      }
    };
  }

  @Override
  public void onOpen() {
    isOpen = true;
    if (!hasEnded) {
      owner.onOpen(this);
    }
  }

  @Override
  public void onText(String text) {
    if (hasEnded) {
      return;
    }
    silentBeats = 0;
    // The server sends a long message in pieces, so that a slow link is not taken for a silent one.
    if (text.startsWith("+")) {
      transfers++;
      pieces.add(text.substring(1));
      return;
    }
    String whole = text.startsWith("=") ? String.join("", pieces) + text.substring(1) : text;
    pieces.clear();
    Message message;
    try {
      message = Message.parse(whole);
    } catch (JsonParseException | IllegalStateException failure) {
      onEnd(new Ending("bad_frame", 0, failure)); // The next connection replays what it stood for.
      return;
    }
    transfers += message.is("receiving") ? 1 : 0;
    if (message.json().has("id")) {
      settle(message.number("id"), message);
    } else {
      owner.onNotice(this, message);
    }
  }

  @Override
  public void onEnd(Ending ending) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    socket.close();
    timers.values().forEach(Runnable::run);
    timers.clear();
    owner.onEnd(ending);
    new ArrayList<>(unanswered.keySet()).forEach(id -> settle(id, null));
  }

  /** The answer is null if the connection has ended. */
  private void settle(long id, @Nullable Message answer) {
    Question question = unanswered.remove(id);
    if (question == null) {
      return;
    }
    boolean wasSent = question.cancelTimeout != null;
    if (question.cancelTimeout != null) {
      question.cancelTimeout.run();
    }
    question.answer.complete(
        answer != null
            ? answer
            : Message.failure(wasSent ? "unconfirmed" : "refused", "no_connection"));
  }

  /** Returns null, or else why the message cannot be sent. */
  private @Nullable String enqueue(Queue<Frame> queue, Message message, Runnable onTurn) {
    String text;
    try {
      text = message.encode();
    } catch (IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    int bytes = text.getBytes(StandardCharsets.UTF_8).length;
    if (bytes > MAX_MESSAGE_BYTES) {
      return "A message may have 64 KiB";
    }
    queue.add(new Frame(text, 1 + bytes / 1024, onTurn));
    if (!isWaitingForCredit) {
      flush();
    }
    return null;
  }

  /**
   * A request or its answer may still be on a slow link. So the time is up only if a ping has got
   * through quickly at its end, and no long message has been on its way. Otherwise it begins anew.
   * Returns what cancels the action.
   */
  private Runnable afterTimeToAnswer(Runnable action) {
    long before = transfers;
    var cancel = new ArrayDeque<Runnable>();
    cancel.add(
        after(
            ANSWER_MILLIS - CLEAR_LINK_MILLIS,
            () -> {
              long ping = ping();
              Runnable judge =
                  () -> {
                    if (unanswered.containsKey(ping) || transfers != before) {
                      cancel.add(afterTimeToAnswer(action));
                    } else {
                      action.run();
                    }
                  };
              cancel.add(after(CLEAR_LINK_MILLIS, judge));
            }));
    return () -> cancel.getLast().run();
  }

  /** Returns its id. Pings within a short time are one. */
  private long ping() {
    if (lastPing == 0) {
      lastPing = ++lastId;
      unanswered.put(lastPing, new Question());
      sendNow(Message.typed("ping").put("id", lastPing));
      after(CLEAR_LINK_MILLIS / 2, () -> lastPing = 0);
    }
    return lastPing;
  }

  private void flush() {
    long now = platform.steadyMillis();
    credit = Math.min(SECONDS_SAVED_UP * rate, credit + (now - countedAt) * rate / 1000);
    countedAt = now;
    while (credit > 0 && !(requests.isEmpty() && others.isEmpty())) {
      Frame frame = requests.isEmpty() ? others.remove() : requests.remove();
      frame.onTurn().run();
      credit -= frame.cost();
      socket.send(frame.text());
    }
    isWaitingForCredit = credit <= 0;
    if (isWaitingForCredit) {
      after((long) Math.ceil(1000 * (1 - credit) / rate), this::flush);
    }
  }

  /**
   * A node that is paused or cut off closes nothing. This counts beats, since a phone may sleep.
   */
  private void beat() {
    if (++silentBeats >= SILENT_BEATS_UNTIL_LOST) {
      onEnd(Ending.of("silent"));
      return;
    }
    if (silentBeats == SILENT_BEATS_UNTIL_PING && isOpen) {
      ping();
    }
    after(BEAT_MILLIS, this::beat);
  }
}
