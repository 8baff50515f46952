import dev.troupe.log.store.*;
import dev.troupe.log.wire.*;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import java.nio.file.Path;

/** How d9cf6ba9 wrote its archive: blob files, rows in the table's log, and changes in the journal. */
public class WriteLogs10 {
  public static void main(String[] arguments) {
    var storage = RocksStorage.forBulk(Path.of(arguments[0], "logs"), OpenStore.SHORT_LIVED);
    var store = new OpenStore(storage, 4, 1 << 24, 0);
    var ballot = new Ballot(1, 1);
    var blocks = new Block[10];
    for (int commit = 1; commit <= 60; commit++) {
      for (int log = 0; log < blocks.length; log++) {
        Bytes text = Bytes.copyOf((log + "/" + commit).getBytes());
        blocks[log] = (commit == 1 ? Block.origin(0) : blocks[log]).next(7, 1, commit, text);
        var chain = new Chain(new Epoch(1, 0, 0, 0), 0, 1L << 50, 1L << 50, 0, blocks[log]).dated(commit);
        Head head = Head.NONE.with(new Version(ballot, commit)).withState(text).with(chain);
        store.heads().put(log % 3, new SeatEntry(Bytes.copyOf(("log" + log).getBytes()), ballot, head));
      }
      if (commit == 60) {
        store.heads().delete(0, store.heads().digestOf(0, Bytes.copyOf("log9".getBytes())));
      }
      store.heads().commit();
      if (commit == 30 || commit == 35 || commit == 50) {
        store.sealAll();
      }
      if (commit == 35) {
        store = new OpenStore(storage, 4, 1 << 24, 0);
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
