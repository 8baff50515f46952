package dev.troupe.state.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * A record is used as an element and as a map's key, and a deploy then widens its {@code int} to a
 * {@code long}, which docs/messages.md calls fine.
 */
class ChangedKeysTest {
  private final Simulation simulation = new Simulation(1);
  private final StateCluster cluster =
      new StateCluster(simulation, Group.HOMES) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };

  /** Before the deploy. */
  public static final class Version1 implements Supplier<Object> {
    record UserId(int number) {}

    @Override
    public Object get() {
      return new UserId(7);
    }
  }

  /** After it. These classes are loaded under the names of the others. */
  public static final class Version2 implements Supplier<Object> {
    record UserId(long number) {}

    @Override
    public Object get() {
      return new UserId(7);
    }
  }

  /** S11. */
  @Test
  @KnownBug("S11")
  void anElementThatWasReadCanBeRemoved() throws Exception {
    Object before = new Version1().get();
    Object after = upgraded();
    start();
    await(state().set("admins", typeOf(before)).add(before));
    deploy();
    var admins = state().set("admins", typeOf(after));
    assertThat(await(admins.read())).containsOnly(after);

    await(admins.remove(after));

    assertThat(await(admins.read())).isEmpty();
  }

  /** S11. The map has two entries under equal keys, and a read shows one of them. */
  @Test
  @KnownBug("S11")
  void incrementsFromBeforeAndAfterBothCount() throws Exception {
    Object before = new Version1().get();
    Object after = upgraded();
    start();
    await(state().map("credit", typeOf(before), Kind.counter()).at(before).add(100));
    deploy();
    var credit = state().map("credit", typeOf(after), Kind.counter());

    await(credit.at(after).add(5));

    assertThat(await(credit.read())).containsEntry(after, 105L);
  }

  private void start() {
    simulation.start(cluster, 3);
    awaitRest();
  }

  private void deploy() {
    for (Machine machine : simulation.machines()) {
      machine.kill();
      machine.start();
      awaitRest();
    }
  }

  private void awaitRest() {
    simulation.runFor(Duration.ofSeconds(2));
    simulation.runUntilPasses(Duration.ofSeconds(60), cluster::checkProgress);
  }

  private State state() {
    return StateCluster.state(simulation.machine(0).node());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }

  @SuppressWarnings("unchecked") // Only that value is put in.
  private static Class<Object> typeOf(Object value) {
    return (Class<Object>) value.getClass();
  }

  private static Object upgraded() throws ReflectiveOperationException {
    Class<?> type = new Upgrade().loadClass(Version1.class.getName());
    return requireNonNull(((Supplier<?>) type.getConstructor().newInstance()).get());
  }

  /** As in {@link Release}. */
  private static final class Upgrade extends ClassLoader {
    Upgrade() {
      super(ChangedKeysTest.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith(Version1.class.getName())) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String file = name.replace("Version1", "Version2").replace('.', '/') + ".class";
      try (InputStream in = requireNonNull(getResourceAsStream(file))) {
        String text = new String(in.readAllBytes(), ISO_8859_1);
        byte[] code = text.replace("Version2", "Version1").getBytes(ISO_8859_1);
        return defineClass(name, code, 0, code.length);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
