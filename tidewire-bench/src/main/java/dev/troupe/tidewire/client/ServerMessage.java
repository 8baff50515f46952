package dev.troupe.tidewire.client;

import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One message from the gateway. A field that is missing, or has the wrong type, throws. */
record ServerMessage(JsonNode json) {
  /** Turns it back into what the session had said. */
  void tell(Client client) throws Exception {
    switch (text("type")) {
      case "post" -> client.onEvent(post());
      case "live" -> client.onEvent(new Event.Live<>(text("room"), position()));
      case "gap" ->
          client.onEvent(
              json.required("lost").booleanValue()
                  ? new Event.Gap<>(text("room"), position(), reason(Event.Cause.class))
                  : new Event.Suspended<>(text("room"), reason()));
      default -> client.onNotice(notice());
    }
  }

  /** The gateway does not pass on a post's tag. */
  private Event.Published<Post> post() {
    String author = text("author");
    Key key = json.has("key") ? new Key(author, text("key")) : null;
    return new Event.Published<>(text("room"), numbered(), key, new Post(author, text("text"), 0));
  }

  private Notice notice() {
    return switch (text("type")) {
      case "accepted" -> new Notice.Accepted(id(), numbered(), flag("repeat"));
      case "signed_in" -> new Notice.SignedIn(texts("rooms"), cursor());
      case "interrupted" -> new Notice.Interrupted(reason());
      case "left" ->
          json.has("rejoined")
              ? new Notice.Rejoined(text("room"), Position.parse(text("rejoined")), cursor())
              : new Notice.Left(text("room"), cursor());
      case "stays_forgotten" -> new Notice.StaysForgotten(cursor());
      case "presence" -> new Notice.Online(text("user"), number("sessions"));
      case "watch_refused" -> new Notice.WatchRefused(text("user"));
      case "done" -> new Notice.Done(id());
      case "history" ->
          new Notice.History(
              id(),
              text("room"),
              json.required("posts").valueStream().map(it -> new ServerMessage(it).post()).toList(),
              flag("more"),
              flag("lost"));
      case "members" -> new Notice.Members(id(), texts("users"), number("total"), flag("complete"));
      case "refused" ->
          new Notice.Refused(
              id(), reason(Notice.Refusal.class), json.path("retry_after_ms").longValue(0));
      case "unconfirmed" -> new Notice.Unconfirmed(id(), reason());
      case "error" -> {
        if (!text("reason").equals("too_fast")) {
          throw new IllegalStateException("The gateway found fault with a request: " + json);
        }
        yield new Notice.Refused(json.path("id").longValue(0), Notice.Refusal.OVERLOADED);
      }
      default -> throw new IllegalStateException("The gateway sent an unknown type: " + json);
    };
  }

  private Position numbered() {
    Position position = position();
    if (position.offset() != json.required("number").longValue()) {
      throw new IllegalStateException("The number is not that of the position: " + json);
    }
    return position;
  }

  private Position position() {
    return Position.parse(text("position"));
  }

  private @Nullable Cursor cursor() {
    return json.has("cursor") ? Cursor.parse(text("cursor")) : null;
  }

  private Reason reason() {
    return text("reason").equals("crashed")
        ? new Reason.Failed("crashed")
        : reason(Reason.Standard.class);
  }

  private <E extends Enum<E>> E reason(Class<E> kind) {
    return Enum.valueOf(kind, text("reason").toUpperCase(Locale.ROOT));
  }

  private long id() {
    return json.required("id").longValue();
  }

  private int number(String field) {
    return json.required(field).intValue();
  }

  private boolean flag(String field) {
    return json.required(field).booleanValue();
  }

  private String text(String field) {
    return json.required(field).stringValue();
  }

  private List<String> texts(String field) {
    return json.required(field).valueStream().map(JsonNode::stringValue).toList();
  }
}
