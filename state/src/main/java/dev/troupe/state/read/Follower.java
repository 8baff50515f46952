package dev.troupe.state.read;

import dev.troupe.state.crdt.Row;
import java.util.List;

/** Is told about some rows, as steps of the protocol. It must not block or throw. */
public interface Follower {
  /** Which rows; always the same. */
  MirrorSubject subject();

  /** All the rows, once they have been fetched. */
  void onSnapshot(List<Row> rows);

  /** A change after the snapshot. The transition is valid only during the call. */
  void onChange(Transition transition);

  /** The key holds another type. Nothing follows. */
  void onWrongType(String held);

  /** No node that could supply the snapshot is in reach. It may yet follow. */
  default void onOutOfReach() {}

  /** The node has stopped. This comes from any thread. */
  void onStopped();
}
