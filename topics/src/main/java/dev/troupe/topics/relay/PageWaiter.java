package dev.troupe.topics.relay;

import dev.troupe.topics.Update;

/** Somebody for whom a relay fetches. It is called in the relay's steps. */
interface PageWaiter {
  void onPage(FetchedPage page, RelayDelivery delivery);

  /** The owner is out of reach, or the page is slow to come. It comes later. */
  void onDelayed(Update.Delayed<Object> delayed, RelayDelivery delivery);

  /** Whether it wants no page any more. */
  boolean isGone();

  /** If so, a page whose fetch left at that time may hold what had been erased when it asked. */
  default boolean hasAskedAfter(long time) {
    return false;
  }

  /** It should not be given a larger page. */
  default int enoughBytes() {
    return Integer.MAX_VALUE;
  }
}
