package dev.troupe.node;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.TypeName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saved state on one real node. */
class SavedStateTest {
  private static final Duration PATIENCE = ofMinutes(1);

  /** Runs inside the process, and its result is the reply. */
  private interface Task<S> {
    CompletableFuture<?> run(Saved<S> saved);
  }

  record Run(int task, Pid<String> reply) {}

  record Note(String text) {}

  @TypeName("test.Profile")
  record OldProfile(String name) {}

  @TypeName("test.Profile")
  record NewProfile(String name, int age) {}

  @TempDir Path folder;
  private final List<Task<?>> tasks = new CopyOnWriteArrayList<>();

  @Test
  void itOutlivesAStopACrashAndARestartOfTheNode() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 7L).get("ada");
      assertThat(read(ada)).isEqualTo("7");
      assertThat(this.<Long>run(ada, saved -> saved.save(saved.get() + 1))).isEqualTo("8");
      ada.stop().join();
      assertThat(read(ada)).isEqualTo("8");
      Pid<Run> pid = ada.start().join();
      var down = node.whenDown(pid);
      node.kill(pid);
      down.join();
      assertThat(this.<Long>run(ada, saved -> saved.save(saved.get() + 1))).isEqualTo("9");
    }
    try (Node node = start()) {
      KeepAlive<Run> all = declare(node, Long.class, 7L);
      assertThat(read(all.get("ada"))).isEqualTo("9");
      assertThat(read(all.get("bob"))).isEqualTo("7");
      assertThat(run(all.get("ada"), Saved::clear)).isEqualTo("7");
    }
    try (Node node = start()) {
      assertThat(read(declare(node, Long.class, 0L).get("ada"))).isEqualTo("0");
    }
  }

  @Test
  void aHandlerThatThrowsSavesNothing() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");
      var abandoned = new AtomicReference<CompletableFuture<Long>>(new CompletableFuture<>());
      Task<Long> crash =
          saved -> {
            abandoned.set(saved.save(1L));
            throw new IllegalStateException("on purpose");
          };

      assertThatThrownBy(() -> run(ada, crash)).isInstanceOf(CallFailedException.class);

      assertThat(read(ada)).isEqualTo("0");
      assertThat(abandoned.get()).isCompletedExceptionally();
    }
  }

  @Test
  void aHandlerMayWaitForItsOwnSave() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");
      Task<Long> twice = saved -> saved.save(saved.save(1L).thenApply(it -> it + 10).join());

      assertThat(run(ada, twice)).isEqualTo("11");
    }
  }

  @Test
  @KnownBug("S673")
  void aHandlerMayWaitForAllOfItsSaves() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");
      Task<Long> waiting =
          saved ->
              CompletableFuture.completedFuture(
                  CompletableFuture.allOf(saved.save(1L))
                      .thenApply(_ -> "saved")
                      .completeOnTimeout("still waiting", 2, TimeUnit.SECONDS)
                      .join());

      assertThat(run(ada, waiting)).isEqualTo("saved");
    }
  }

  /** S1034. */
  @Test
  void oneThatCombinesItsSaveMayWaitLongForSomethingElse() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");
      Task<Long> waiting =
          saved -> {
            var all = CompletableFuture.allOf(saved.save(1L)).thenApply(_ -> "saved");
            new CompletableFuture<>().completeOnTimeout("", 7, TimeUnit.SECONDS).join();
            return all;
          };

      assertThat(run(ada, waiting)).isEqualTo("saved");
    }
  }

  @Test
  void whatTheStopHookSavesIsKeptWhenTheNodeCloses() {
    try (Node node = start()) {
      KeepAlive<String> savers =
          node.keepSaved(
              "kind",
              Long.class,
              0L,
              saved ->
                  new Behavior<String>() {
                    @Override
                    public void onMessage(Context<String> self, String message) {}

                    @Override
                    public void onStop(Context<String> self, Reason reason) {
                      saved.save(42L);
                    }
                  });
      savers.get("ada").start().join();
    }
    try (Node node = start()) {
      assertThat(read(declare(node, Long.class, 0L).get("ada"))).isEqualTo("42");
    }
  }

  @Test
  void aStateThatIsTooLargeIsRefusedAndChangesNothing() {
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Note.class, new Note("")).get("ada");
      var large = new Note("x".repeat(Saved.MAX_BYTES - 100));
      this.<Note>run(ada, saved -> saved.save(large).thenApply(_ -> "saved"));

      String refusal =
          this.<Note>run(ada, saved -> saved.save(new Note("y".repeat(Saved.MAX_BYTES))));

      assertThat(refusal).contains("kind 'ada'", "may take 1048576", "left as it is");
      ada.stop().join();
      assertThat(read(ada)).isEqualTo(large.toString());
    }
  }

  @Test
  void aStateThatCannotBeReadIsLeftAsItIs() {
    try (Node node = start()) {
      this.<Note>run(
          declare(node, Note.class, new Note("")).get("ada"), it -> it.save(new Note("hi")));
    }
    try (Node node = start()) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> read(ada))
                      .hasMessageContainingAll(
                          "kind 'ada' cannot be read as a java.lang.Long", "left as it is"));
    }
    try (Node node = start()) {
      assertThat(read(declare(node, Note.class, new Note("")).get("ada")))
          .isEqualTo("Note[text=hi]");
    }
  }

  @Test
  void aSaveKeepsWhatOnlyAnotherVersionKnowsAndAnOverwriteDoesNot() {
    var nobody = new NewProfile("", 0);
    try (Node node = start()) {
      KeepAlive<Run> all = declare(node, NewProfile.class, nobody);
      for (String id : List.of("kept", "overwritten")) {
        this.<NewProfile>run(all.get(id), it -> it.save(new NewProfile("Ada", 36)));
      }
    }
    try (Node node = start()) {
      KeepAlive<Run> all = declare(node, OldProfile.class, new OldProfile(""));
      this.<OldProfile>run(all.get("kept"), it -> it.save(new OldProfile("Bob")));
      this.<OldProfile>run(all.get("kept"), it -> it.save(new OldProfile("Cy")));
      this.<OldProfile>run(all.get("overwritten"), it -> it.overwrite(new OldProfile("Di")));
    }
    try (Node node = start()) {
      KeepAlive<Run> all = declare(node, NewProfile.class, nobody);
      assertThat(read(all.get("kept"))).isEqualTo(new NewProfile("Cy", 36).toString());
      assertThat(read(all.get("overwritten"))).isEqualTo(new NewProfile("Di", 0).toString());
    }
  }

  @Test
  void onlyTheProcessMaySave() {
    try (Node node = start()) {
      var leaked = new CompletableFuture<Saved<Long>>();
      this.<Long>run(
          declare(node, Long.class, 0L).get("ada"),
          saved -> CompletableFuture.completedFuture(leaked.complete(saved)));

      assertThatThrownBy(() -> leaked.join().save(1L)).hasMessageContaining("Only the process");
    }
  }

  @Test
  void aLoneNodeRefusesToSaveUnlessOneCopyWillDo() {
    try (Node node = Node.start().awaitReady(PATIENCE)) {
      Kept<Run> ada = declare(node, Long.class, 0L).get("ada");

      assertThat(this.<Long>run(ada, saved -> saved.save(1L))).contains("unsafe-single-copy");
      assertThat(read(ada)).isEqualTo("0");
    }
  }

  @Test
  void aNodeThatSavesNothingHasNoStoreForIt() {
    try (Node node = start()) {
      node.keepAlive("lamp", _ -> (_, _) -> {}).get("a").start().join();
    }

    assertThat(folder.resolve("logs")).doesNotExist();
  }

  private Node start() {
    return Node.builder().dataFolder(folder).unsafeSingleCopy().start().awaitReady(PATIENCE);
  }

  @SuppressWarnings("unchecked") // Each test gives a kind only tasks of its type.
  private <S> KeepAlive<Run> declare(Node node, Class<S> type, S initial) {
    return node.keepSaved(
        "kind",
        type,
        initial,
        saved ->
            (self, run) -> {
              try {
                var result = ((Task<S>) tasks.get(run.task())).run(saved);
                self.onComplete(result, value -> run.reply().send("" + value));
              } catch (SavedStateException refused) {
                run.reply().send("" + refused.getMessage());
              }
            });
  }

  private <S> String run(Kept<Run> entity, Task<S> task) {
    tasks.add(task);
    return entity.call(reply -> new Run(tasks.size() - 1, reply), PATIENCE);
  }

  private String read(Kept<Run> entity) {
    return run(entity, saved -> CompletableFuture.completedFuture(saved.get()));
  }
}
