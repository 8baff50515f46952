package dev.troupe.state.author;

import java.util.concurrent.CompletableFuture;

/** What every shared set can also tell Troupe's own modules. */
public interface ObservedSet {
  /**
   * Whether the element has an add that no acknowledged removal has undone, as far as the nodes in
   * reach know. It asks the homes and their stand-ins as a write does, so they need not agree.
   */
  CompletableFuture<Boolean> stillContains(Object element);
}
