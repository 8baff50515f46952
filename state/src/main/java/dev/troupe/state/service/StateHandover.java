package dev.troupe.state.service;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.view.View;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.protocol.StateProtocol;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Executor;

/**
 * Shared state on a node that is no member and has no processes. It stores no writes, and passes on
 * all that its disk holds.
 */
public final class StateHandover implements Handover, AutoCloseable {
  private final Storage storage;
  private final StateProtocol protocol;
  private final Executor protocolThread;

  /** Installs the protocol over any storage. It lets go of what {@code copies} homes have. */
  public StateHandover(Hosts hosts, Storage storage, int copies) {
    this.storage = storage;
    var steps = new ArrayList<Executor>(1);
    protocol =
        hosts.install(
            StateProtocol.NAME,
            StateMessage.class,
            host -> {
              steps.add(host::execute);
              return new StateProtocol(host, storage, copies, _ -> {});
            });
    protocolThread = steps.getFirst();
  }

  /** Installs the protocol over the store in {@code folder}, which opens when the hosts start. */
  public static StateHandover open(Hosts hosts, Path folder, int copies) {
    return new StateHandover(hosts, RocksStorage.markedOutside(folder), copies);
  }

  @Override
  public void onWholeDisk() {
    protocolThread.execute(() -> protocol.holders().onWholeDisk());
  }

  @Override
  public void onView(View view) {
    protocolThread.execute(() -> protocol.onView(view));
  }

  @Override
  public Custody custody() {
    return protocol.custody();
  }

  @Override
  public boolean isDone() {
    return protocol.hasHandedOver();
  }

  /** Closes the disk. Stop the hosts first. */
  @Override
  public void close() {
    storage.close();
  }
}
