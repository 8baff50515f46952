import dev.troupe.tidewire.ledger.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Counts the signals in a run's ledgers, by cause, first node of the room, node of the client and half second.
 * Arguments: the folder of results, and the number of nodes. The class path is the benchmark's.
 */
void main(String[] args) throws Exception {
  int nodes = Integer.parseInt(args[1]);
  var times = new TreeMap<String, TreeMap<Long, Integer>>();
  var seats = new TreeMap<String, TreeMap<Integer, Integer>>();
  var rooms = new TreeMap<String, HashSet<Integer>>();
  Files.list(Path.of(args[0])).filter(it -> it.toString().endsWith(".ledger")).toList().parallelStream().forEach(file ->
    LedgerReader.read(file, entry -> {
      if (entry instanceof Entry.Stretch s && s.began() == Cause.LIVE && Set.of("TIMEOUT", "NO_CONNECTION", "NAME_LOST", "MOVED", "NO_PROCESS", "DISMISSED", "MAILBOX_OVERFLOW", "UNEXPECTED").contains(s.ended().name())) {
        String key = s.ended() + " room@n" + s.room() % nodes;
        synchronized (times) {
          times.computeIfAbsent(key, _ -> new TreeMap<>()).merge(Math.floorDiv(s.to(), 500_000), 1, Integer::sum);
          seats.computeIfAbsent(key, _ -> new TreeMap<>()).merge(s.seat().node(), 1, Integer::sum);
          rooms.computeIfAbsent(key, _ -> new HashSet<>()).add(s.room());
        }
      }
    }));
  times.forEach((key, counts) -> {
    var line = new StringBuilder(key + " " + rooms.get(key).size() + " rooms, clients " + seats.get(key) + " at");
    counts.entrySet().stream().sorted(Map.Entry.<Long, Integer>comparingByValue().reversed()).limit(9).sorted(Map.Entry.comparingByKey()).forEach(e -> line.append(" " + e.getKey() / 2.0 + ":" + e.getValue()));
    IO.println(line);
  });
}
