package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordStore;
import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.suite.Cores;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands {@code list}, {@code saved} and {@code export}, on three real nodes. */
@Cores(3)
@SuppressWarnings("NullAway.Init")
class StoredDataTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final InJvmCluster NODES = new InJvmCluster();
  private static final Map<String, String> ARCHIVE = new ConcurrentSkipListMap<>();

  /** What a new version no longer takes, and what the archive refuses. */
  private static volatile String refused = "";

  record Note(String text) {
    Note {
      if (!text.isEmpty() && text.equals(refused)) {
        throw new IllegalArgumentException("no longer allowed");
      }
    }
  }

  /** An empty text only reads. */
  record Write(String text, Pid<String> reply) {}

  @TempDir static Path folder;
  private static KeepAlive<Write> notes;
  private static RecordStore<Note> records;
  private static Topics<String> rooms;
  private static Operator operator;

  @BeforeAll
  static void start() {
    NODES.init(folder, 3).startAll(builder -> builder.messages(Write.class));
    for (Node node : NODES) {
      notes = node.keepSaved("note", Note.class, new Note(""), StoredDataTest::note);
      records = node.recordStore("record", Note.class, new Note(""));
      rooms = node.durableTopics("room", String.class, Durability.DEFAULT);
      rooms.export(events -> events.forEach(StoredDataTest::archive));
    }
    NODES.awaitReady(PATIENCE);
    operator = new Operator(NODES.settingsOf("n0"));
    await().atMost(PATIENCE).ignoreExceptions().until(() -> write("first", "x").equals("x"));
  }

  @AfterAll
  static void stop() {
    NODES.close();
  }

  @Test
  void aListInPagesHasEachIdOnceAndNoneThatWasCleared() {
    List<String> ids = IntStream.range(0, 300).mapToObj(it -> "a:ж/" + it).toList();
    ids.stream()
        .map(id -> records.promise(id).thenCompose(it -> it.commit(new Note(id))))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(operator.run("saved", "clear", "record/" + ids.getFirst()).status()).isZero();

    var listed = new ArrayList<String>();
    var page = operator.run("list", "record", "--limit", "70");
    for (;
        !page.err().isEmpty();
        page =
            operator.run(
                "list", "record", "--limit", "70", "--after", page.err().split("'", -1)[1])) {
      assertThat(page.lines()).hasSize(70);
      listed.addAll(page.lines());
    }
    listed.addAll(page.lines());

    assertThat(listed).containsExactlyInAnyOrderElementsOf(ids.subList(1, ids.size()));
    assertThat(operator.run("list").out()).containsPattern("room +topics");
    assertThat(operator.run("list", "nothing").err()).contains("[note, record, room]");
  }

  @Test
  void aRunningEntityGoesOnFromWhatWasSetAndThatCanBeUndone() throws IOException {
    write("ada", "old");
    var shown = operator.run("saved", "get", "note/ada");
    String digest = shown.err().replaceAll("(?s).*digest is (\\w+).*", "$1");

    var replaced = set("note/ada", shown.out().replace("old", "néw"), "--if", digest);

    assertThat(read("ada")).isEqualTo("néw");
    assertThat(set("note/ada", shown.out(), "--if", digest).err()).contains("has changed");
    assertThat(set("note/ada", "{\"txt\": \"a\"}").err()).contains("exactly the fields [text]");
    assertThat(set("note/ada", "{\"text\": ").err()).contains("not JSON");
    assertThat(set("note/ada", "{\"text\": \"" + "a".repeat(Saved.MAX_BYTES) + "\"}").err())
        .contains("may take");
    assertThat(read("ada")).isEqualTo("néw");
    assertThat(set("note/ada", replaced.out()).status()).isZero();
    assertThat(read("ada")).isEqualTo("old");
    assertThat(operator.run("saved", "clear", "note/ada").status()).isZero();
    assertThat(read("ada")).isEmpty();
  }

  @Test
  void anEntityWithUnreadableStateIsFoundAndMended() throws IOException {
    write("bob", "fine");
    write("eve", "outdated");
    refused = "outdated";
    NODES.getLast().kill(notes.get("eve").whereIs().join().orElseThrow());
    await().atMost(PATIENCE).until(() -> operator.run("status").out().contains("given up"));

    assertThat(operator.run("list", "note", "--unreadable").lines()).containsExactly("eve");
    var shown = operator.run("saved", "get", "note/eve");
    assertThat(shown.err()).contains("no longer allowed");
    assertThat(set("note/eve", shown.out()).err()).contains("no longer allowed");
    assertThat(set("note/eve", shown.out().replace("outdated", "mended")).status()).isZero();

    assertThat(read("eve")).isEqualTo("mended");
    assertThat(operator.run("status").out()).doesNotContain("given up");
  }

  @Test
  void anEmptiedArchiveIsFilledAgainFromTheStartOrAPosition() {
    var receipts = new ArrayList<Receipt.Accepted>();
    for (int index = 0; index < 60; index++) {
      String text = index + " " + "x".repeat(index % 3 == 0 ? 100_000 : 1);
      receipts.add((Receipt.Accepted) rooms.get("r" + index % 3).publish(text).join());
    }
    await().atMost(PATIENCE).until(() -> ARCHIVE.size() == 60);
    var whole = Map.copyOf(ARCHIVE);
    assertThat(operator.run("list", "room").lines()).containsExactlyInAnyOrder("r0", "r1", "r2");

    ARCHIVE.clear();
    assertThat(operator.run("export", "room").err()).contains("Exported 60 messages");
    assertThat(ARCHIVE.equals(whole)).isTrue();

    ARCHIVE.clear();
    operator.run("export", "room/r1", "--after", receipts.get(52).position().toString());
    assertThat(ARCHIVE.values()).containsExactlyInAnyOrder("55 x", "58 x");

    ARCHIVE.clear(); // D2569. As if a restore had lost that position's epoch.
    Position last = receipts.get(52).position();
    operator.run("export", "room/r1", "--after", new Position(~last.epoch(), last.offset()) + "");
    assertThat(ARCHIVE).hasSize(20);

    ARCHIVE.clear();
    refused = "4 x";
    var partly = operator.run("export", "room");
    assertThat(partly.status()).isOne();
    assertThat(partly.lines())
        .singleElement()
        .asString()
        .startsWith("r1: ")
        .contains("archive refuses");
    assertThat(ARCHIVE.keySet()).filteredOn(it -> !it.startsWith("r1")).hasSize(40);
    assertThat(operator.run("export", "room", "--since", "2999-01-01T00:00:00Z").err())
        .contains("Exported 0 ");
  }

  /** D2567. */
  @Test
  void anOrderWithAWrongTokenSaysSo() throws IOException {
    Path token = Files.writeString(folder.resolve("wrong.token"), "t".repeat(43));

    assertThat(operator.run("saved", "clear", "note/first", "--token", token.toString()).err())
        .contains("token is missing or wrong");
  }

  private static Operator.Result set(String name, String json, String... more) throws IOException {
    var words =
        new ArrayList<>(
            List.of(
                "saved", "set", name, Files.writeString(folder.resolve("value"), json).toString()));
    words.addAll(List.of(more));
    return operator.run(words.toArray(String[]::new));
  }

  /** A call that meets the restart fails. */
  private static String read(String id) {
    return await().atMost(PATIENCE).ignoreExceptions().until(() -> write(id, ""), _ -> true);
  }

  private static String write(String id, String text) {
    return notes.get(id).<String>call(reply -> new Write(text, reply), Duration.ofSeconds(20));
  }

  private static Behavior<Write> note(Saved<Note> saved) {
    return (_, write) -> {
      if (!write.text().isEmpty()) {
        saved.save(new Note(write.text())).join();
      }
      write.reply().send(saved.get().text());
    };
  }

  private static void archive(Event<String> event) {
    if (event instanceof Event.Published<String> it) {
      if (it.message().equals(refused)) {
        throw new IllegalStateException("the archive refuses it");
      }
      ARCHIVE.put(it.topic() + " " + it.position(), it.message());
    }
  }
}
