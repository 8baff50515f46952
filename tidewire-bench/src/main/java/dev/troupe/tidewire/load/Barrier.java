package dev.troupe.tidewire.load;

import dev.troupe.state.SharedSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where some processes wait for each other.
 *
 * @param parties their names
 */
record Barrier(Gathering gathering, Set<String> parties, Duration timeout) {
  record Arrival(String party, Instant at) {}

  /** Announces this process, waits for the others, and returns when each had arrived. */
  interface Gathering {
    Map<String, Instant> gather(String name) throws InterruptedException;
  }

  /** For nodes, which may be on separate machines. They meet in shared state. */
  static Barrier inState(Stage stage, Collection<Integer> nodes, Duration timeout) {
    Set<String> parties = nodes.stream().map(Ids::node).collect(Collectors.toSet());
    Gathering gathering =
        name -> {
          SharedSet<Arrival> set = stage.node().state().set("barrier/" + name, Arrival.class);
          Map<String, Instant> arrived = new ConcurrentHashMap<>();
          var _ = set.add(new Arrival(Ids.node(stage.index()), Instant.now())).retrying(timeout);
          try (var _ =
              set.subscribe(change -> change.added().forEach(it -> arrived.put(it.party, it.at)))) {
            RunClock.await(() -> arrived.keySet().containsAll(parties), timeout);
          }
          return Map.copyOf(arrived);
        };
    return new Barrier(gathering, parties, timeout);
  }

  /** For nodes and so many client processes. Each leaves a file in a folder that all share. */
  static Barrier inFolder(
      Path results, String self, Collection<Integer> nodes, int clients, Duration timeout) {
    Set<String> parties =
        Stream.concat(
                nodes.stream().map(Ids::node), IntStream.range(0, clients).mapToObj(Ids::clients))
            .collect(Collectors.toSet());
    Gathering gathering =
        name -> {
          try {
            Path folder = Files.createDirectories(results.resolve("barriers").resolve(name));
            Path draft = Files.writeString(folder.resolve("." + self), Instant.now().toString());
            Files.move(draft, folder.resolve(self), StandardCopyOption.ATOMIC_MOVE);
            RunClock.await(
                () -> parties.stream().map(folder::resolve).allMatch(Files::exists), timeout);
            Map<String, Instant> arrived = new HashMap<>();
            for (String party : parties) {
              if (Files.exists(folder.resolve(party))) {
                arrived.put(party, Instant.parse(Files.readString(folder.resolve(party))));
              }
            }
            return arrived;
          } catch (IOException e) {
            throw new UncheckedIOException("Cannot meet the other processes in " + results, e);
          }
        };
    return new Barrier(gathering, parties, timeout);
  }

  /** Returns when the last of them arrived, or nothing if one did not in time. */
  Optional<Instant> tryPass(String name) throws InterruptedException {
    Map<String, Instant> arrived = gathering.gather(name);
    return arrived.keySet().containsAll(parties) ? Optional.of(latest(arrived)) : Optional.empty();
  }

  /** Returns when the last of them arrived. */
  Instant pass(String name) throws InterruptedException {
    Map<String, Instant> arrived = gathering.gather(name);
    Set<String> missing = new TreeSet<>(parties);
    missing.removeAll(arrived.keySet());
    if (!missing.isEmpty()) {
      throw new IllegalStateException(
          "%s did not get to '%s' within %s. See their logs".formatted(missing, name, timeout));
    }
    return latest(arrived);
  }

  private static Instant latest(Map<String, Instant> arrived) {
    return arrived.values().stream().max(Comparator.naturalOrder()).orElseThrow();
  }
}
