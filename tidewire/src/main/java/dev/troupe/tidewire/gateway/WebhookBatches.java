package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Originals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * Sends the export and its pushes to a webhook. It makes one request at a time, so that each room's
 * posts arrive in order.
 *
 * <p>Invariant: a request has its posts as they stood just before it, and at most {@link
 * #MOST_BYTES}.
 */
record WebhookBatches(WebhookCalls calls) implements Exporter<Post>, Missed.Notifier {
  /** Common servers refuse a body of over 100 KiB. */
  static final int MOST_BYTES = 96 << 10;

  /** The rest is for what is around the items. */
  private static final int BYTES_OF_ITEMS = MOST_BYTES - 1024;

  /** For an entry's posts, and as much for its users. The largest post takes 30 KiB. */
  private static final int BYTES_OF_A_HALF = BYTES_OF_ITEMS / 2 - 1024;

  /** An export that takes 30 s is reported as hanging. */
  private static final Duration TO_STORE = Duration.ofSeconds(20);

  private record Item<T>(T value, JsonObject json) {}

  /** How one type of request is made. {@code split} gives items that each fit into one. */
  private record Form<T>(
      String type, String field, Function<T, List<T>> split, Function<T, JsonObject> toJson) {}

  private static final Form<Event<Post>> EXPORT =
      new Form<>("export", "events", List::of, Outbound::eventObject);
  private static final Form<Missed> MISSED =
      new Form<>("missed", "missed", WebhookBatches::split, WebhookBatches::objectOf);

  @Override
  public void export(List<Event<Post>> events) throws Exception {
    export(events, Originals.unchanged());
  }

  @Override
  public void export(List<Event<Post>> events, Originals<Post> originals) throws Exception {
    send(EXPORT, events, originals::current);
  }

  @Override
  public void exportAgain(List<Event<Post>> events, Originals<Post> originals) throws Exception {
    export(events, originals);
  }

  @Override
  public void onMissed(List<Missed> missed) throws Exception {
    onMissed(missed, Originals.unchanged());
  }

  @Override
  public void onMissed(List<Missed> missed, Originals<Post> originals) throws Exception {
    send(MISSED, missed, some -> Missed.current(some, originals));
  }

  /** An edit may have made a part too large, which is then split again. */
  private <T> void send(Form<T> form, List<T> values, UnaryOperator<List<T>> current)
      throws InterruptedException, ExecutionException {
    for (List<Item<T>> part : partsOf(form, values)) {
      List<T> before = part.stream().map(Item::value).toList();
      List<T> now = current.apply(before);
      List<List<Item<T>>> parts = now.equals(before) ? List.of(part) : partsOf(form, now);
      if (parts.size() == 1) {
        List<JsonObject> items = parts.getFirst().stream().map(Item::json).toList();
        var body = new JsonObject().put("type", form.type()).putObjects(form.field(), items);
        calls.post(body, TO_STORE).get();
      } else {
        send(form, now, current);
      }
    }
  }

  private static <T> List<List<Item<T>>> partsOf(Form<T> form, List<T> values) {
    List<Item<T>> items =
        values.stream()
            .flatMap(it -> form.split().apply(it).stream())
            .map(it -> new Item<>(it, form.toJson().apply(it)))
            .toList();
    return runsOf(items, it -> it.json().toBytes().length, BYTES_OF_ITEMS);
  }

  private static List<Missed> split(Missed missed) {
    ToIntFunction<String> ofAUser = it -> new JsonObject().put("", it).toBytes().length;
    var userRuns = runsOf(missed.users(), ofAUser, BYTES_OF_A_HALF);
    return runsOf(missed.posts(), it -> objectOf(it).toBytes().length, BYTES_OF_A_HALF).stream()
        .flatMap(posts -> userRuns.stream().map(users -> new Missed(missed.room(), posts, users)))
        .toList();
  }

  /** Each run has one item at least, and otherwise no more than fit, with a comma for each. */
  private static <T> List<List<T>> runsOf(List<T> items, ToIntFunction<T> bytesOf, int mostBytes) {
    var runs = new ArrayList<List<T>>();
    int bytes = 0;
    for (T item : items) {
      int more = bytesOf.applyAsInt(item) + 1;
      if (runs.isEmpty() || bytes + more > mostBytes) {
        runs.add(new ArrayList<>());
        bytes = 0;
      }
      runs.getLast().add(item);
      bytes += more;
    }
    return runs;
  }

  private static JsonObject objectOf(Missed missed) {
    return new JsonObject()
        .put("room", missed.room())
        .putObjects("posts", missed.posts().stream().map(WebhookBatches::objectOf).toList())
        .putTexts("users", missed.users());
  }

  static JsonObject objectOf(Event.Published<Post> post) {
    return Outbound.withPost(new JsonObject(), post);
  }
}
