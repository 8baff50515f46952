package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.View;
import java.util.function.Function;

/** Where one node's protocols run. */
public interface Hosts {
  /**
   * Adds a protocol, before the node goes on the network.
   *
   * @param name the same on every node
   */
  <M, P extends Protocol<M>> P install(String name, Class<M> messages, Function<Host<M>, P> make);

  /** Hands a newer view to every protocol, and keeps streams open to its members. Thread-safe. */
  void publish(View view);
}
