import dev.troupe.log.store.Entries;
import dev.troupe.log.wire.*;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.nio.file.Path;

/** How the builds of the archives beside this file wrote them. See FormerFormatsTest. */
public class WriteLogs {
  public static void main(String[] arguments) {
    var storage = RocksStorage.forBulk(Path.of(arguments[0], "logs"), Entries.SHORT_LIVED);
    var entries = new Entries(storage.open(), 40_000);
    var ballot = new Ballot(1, 1);
    var blocks = new Block[10];
    for (int commit = 1; commit <= 60; commit++) {
      for (int log = 0; log < blocks.length; log++) {
        Bytes text = Bytes.copyOf((log + "/" + commit).getBytes());
        blocks[log] = (commit == 1 ? Block.origin(0) : blocks[log]).next(7, 1, commit, text);
        var chain = new Chain(new Epoch(1, 0, 0, 0), 0, 1L << 50, 1L << 50, 0, blocks[log]);
        Head head = Head.NONE.with(new Version(ballot, commit)).withState(text).with(chain);
        entries.put(log % 3, new SeatEntry(Bytes.copyOf(("log" + log).getBytes()), ballot, head));
      }
      if (commit == 60) {
        entries.delete(0, Bytes.copyOf("log9".getBytes()));
      }
      entries.writeChanges();
      entries.sync();
    }
    Runtime.getRuntime().halt(0);
  }
}
