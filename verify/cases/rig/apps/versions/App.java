import dev.troupe.log.Saved;
import dev.troupe.names.*;
import dev.troupe.node.Node;
import dev.troupe.process.*;
import dev.troupe.state.*;
import dev.troupe.topics.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** A node that takes orders on its input. A model gives it one version's types and edits. */
@SuppressWarnings({"unchecked", "rawtypes"})
public class App {
  public interface Model {
    Object initial();
    Object edit(String name, Object value);
    Object key(String name);
    default Object order(Node node, String[] words) { throw new IllegalArgumentException(words[0]); }
    default Class<?>[] types() { return new Class<?>[0]; }
    default void declare(Node node) {}
    default String show(Object value) { return String.valueOf(value); }
  }
  record Edit(String name, Object value, Pid<String> reply) {}
  static final Duration WAIT = Duration.ofSeconds(20);
  static final Map<String, Integer> NOTED = new java.util.concurrent.ConcurrentHashMap<>();
  record Post(String name, Ticket ticket) {}
  static final List<String> EXPORTED = new java.util.concurrent.CopyOnWriteArrayList<>();
  static volatile boolean databaseIsDown;
  static EntityTopics<Post, Object> facts;
  static Model model;
  static Node node;
  static KeepAlive<Edit> docs;

  record Keeper(Saved<Object> saved) implements Behavior<Edit> {
    public void onMessage(Context<Edit> self, Edit edit) {
      try {
        switch (edit.name()) {
          case "get" -> edit.reply().send(show(saved.get()));
          case "ring" -> {
            var now = java.time.Instant.now();
            if (edit.value() instanceof java.time.Instant due) NOTED.merge(now.isBefore(due) ? "early" : "due", 1, Integer::sum);
            var next = saved.id().equals("whole") ? now.plusMillis(20).truncatedTo(java.time.temporal.ChronoUnit.MILLIS) : now.plusMillis(20);
            saved.remindAt(self, "ring", next, new Edit("ring", next, null));
            if (edit.reply() != null) edit.reply().send("ok");
          }
          case "echo" -> edit.reply().send(show(edit.value()));
          default -> self.onComplete(saved.save(model.edit(edit.name(), saved.get())), next -> edit.reply().send("saved " + show(next)));
        }
      } catch (RuntimeException refusal) {
        edit.reply().send("threw " + refusal);
      }
    }
  }

  static String show(Object value) {
    return switch (value) {
      case Collection<?> all -> all.stream().map(App::show).sorted().toList().toString();
      case Map<?, ?> all -> all.entrySet().stream().map(e -> show(e.getKey()) + "=" + show(e.getValue())).sorted().toList().toString();
      default -> model.show(value);
    };
  }

  static Object obey(String[] w) {
    Class doc = model.initial().getClass(), key = model.key("a").getClass();
    var state = node.state();
    var register = state.register("r/" + w[1], (Class<Object>) doc);
    var set = state.set("s/" + w[1], (Class<Object>) key);
    var texts = state.map("t/" + w[1], (Class<Object>) key, Kind.register(String.class));
    switch (w[0]) {
      case "put" -> texts.at(model.key(w[2])).set(w[3]).join();
      case "texts" -> { return texts.readAgreed().join().value(); }
      case "bare" -> node.<Object>spawn((_, _) -> {}).send(model.edit(w[2], ""));
      case "topics" -> {
        facts = node.<Post, Object>durableTopics("fact", (Class<Object>) doc, topic -> (_, post) -> topic.publish(model.edit(post.name(), model.initial()), post.ticket()),
            KeepAliveOptions.DEFAULT, Durability.DEFAULT);
        facts.export(events -> {
          if (databaseIsDown) throw new java.io.IOException("the database is down");
          events.forEach(event -> EXPORTED.add(event instanceof Event.Published<Object> it ? "#" + it.position().offset() : event.toString()));
        });
      }
      case "database" -> databaseIsDown = w[1].equals("down");
      case "host" -> facts.get(w[1]).entity().start(Placement.on(w[2])).join();
      case "hand" -> facts.get(w[1]).entity().moveTo(w[2]).join();
      case "post" -> { return facts.get(w[1]).submit(null, ticket -> new Post(w[2], ticket)).join(); }
      case "history" -> { var page = facts.get(w[1]).history(null, Integer.parseInt(w[2]), null).join();
        return page.messages().stream().map(it -> it.position().offset()).toList() + " more=" + page.more(); }
      case "exported" -> { return EXPORTED; }
      case "noted" -> { return NOTED; }
      case "move" -> { docs.get(w[1]).stop().join(); docs.get(w[1]).start(Placement.on(w[2])).join(); }
      case "saved" -> { return docs.get(w[1]).<String>call(reply -> new Edit(w[2], null, reply), WAIT); }
      case "send" -> { return docs.get(w[1]).<String>call(reply -> new Edit("echo", model.edit(w[2], model.initial()), reply), WAIT); }
      case "register" -> {
        Set<Object> now = register.readAgreed().join().value();
        if (w[2].equals("get")) return now.size() == 1 ? now.iterator().next() : now;
        Object next = model.edit(w[2], now.isEmpty() ? model.initial() : now.iterator().next());
        register.set(next).join();
        return "saved " + show(next);
      }
      case "add" -> set.add(model.key(w[2])).join();
      case "remove" -> set.remove(model.key(w[2])).join();
      case "read" -> { var read = set.readAgreed().join(); return show(read.value()) + " byAllHomes=" + read.byAllHomes(); }
      default -> { return model.order(node, w); }
    }
    return "ok";
  }

  public static void main(String[] args) throws Exception {
    model = (Model) Class.forName(args[1]).getConstructor().newInstance();
    Class<Object> doc = (Class) model.initial().getClass();
    try {
      node = Node.fromFile(Path.of(args[0])).messages(Edit.class, Post.class, doc, model.key("a").getClass()).messages(model.types()).start();
      node.awaitReady(Duration.ofSeconds(90));
      docs = node.keepSaved("doc", doc, model.initial(), Keeper::new);
      model.declare(node);
    } catch (RuntimeException failure) {
      if (failure instanceof IllegalArgumentException || failure instanceof InvalidMessageException) IO.println("refused: " + failure);
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    IO.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
      String answer;
      try { answer = show(obey(line.split(" "))); } catch (RuntimeException e) { answer = "threw " + e; }
      IO.println(answer.replace('\n', ' '));
    }
    Runtime.getRuntime().halt(0);
  }
}
