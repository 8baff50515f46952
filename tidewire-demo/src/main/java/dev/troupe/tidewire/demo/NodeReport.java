package dev.troupe.tidewire.demo;

import dev.troupe.node.picture.Portrait;
import java.net.URI;

/** What a node says of itself, several times a second. */
record NodeReport(Portrait portrait, URI gateway, int sessions) {
  boolean ready() {
    return portrait.state().equals("up");
  }
}
