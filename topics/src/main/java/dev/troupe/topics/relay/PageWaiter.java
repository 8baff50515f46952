package dev.troupe.topics.relay;

import dev.troupe.topics.Position;
import dev.troupe.topics.Update;

/** Somebody for whom a relay fetches. It is called in the relay's steps. */
interface PageWaiter {
  /** {@code asked} is the position that this waiter gave. */
  void onPage(Position asked, FetchedPage page, Delivery delivery);

  /** The owner is out of reach. The page comes when it is back. */
  void onDelayed(Update.Delayed<Object> delayed, Delivery delivery);

  /** Whether it wants no page any more. */
  boolean isGone();
}
