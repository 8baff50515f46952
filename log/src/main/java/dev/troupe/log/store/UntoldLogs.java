package dev.troupe.log.store;

import dev.troupe.log.store.Amender.Amended;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The logs of one stripe that have been amended, and whose spares may not know.
 *
 * <p><b>Invariant:</b> each has a row, which is written together with the amendment and goes only
 * once the spares have been told of the last. So a start tells them again.
 */
public final class UntoldLogs {
  private static final byte[] NOTHING = {};

  private final Entries entries;
  private final Draft draft;
  private final Set<Amended> untaken = new LinkedHashSet<>();
  private boolean hasReadRows;

  UntoldLogs(Entries entries, Draft draft) {
    this.entries = entries;
    this.draft = draft;
  }

  void add(Amended log) {
    untaken.add(log);
    draft.put(LogLayout.untoldKey(log.shard(), log.name()), NOTHING);
  }

  /**
   * Those since the last call, and at first those that an earlier start has left.
   *
   * @param told of any stripe: those whose spares have been told since any call last gave them
   */
  public List<Amended> takeAfter(List<Amended> told) {
    if (!hasReadRows) {
      readRows();
      hasReadRows = true;
    }
    told.stream()
        .filter(log -> entries.has(log.shard()) && !untaken.contains(log))
        .forEach(log -> draft.delete(LogLayout.untoldKey(log.shard(), log.name())));
    var taken = List.copyOf(untaken);
    untaken.clear();
    return taken;
  }

  private void readRows() {
    draft.scan(
        LogLayout.untoldKey(0, Bytes.EMPTY),
        LogLayout.untoldKey(Short.MAX_VALUE, Bytes.EMPTY),
        (key, _) -> {
          var in = ByteBuffer.wrap(key).position(1);
          var log = new Amended(in.getShort(), LogLayout.bytes(in));
          if (entries.has(log.shard())) {
            untaken.add(log);
          }
          return true;
        });
  }
}
