package dev.troupe.topics.owner;

import dev.troupe.topics.Receipt;
import dev.troupe.topics.submit.Limit;

/** An owner's answer to a request that it does not admit, and the cause. */
record OwnersRefusal(Limit limit, Receipt.Overloaded receipt) {
  OwnersRefusal(Limit limit) {
    this(limit, new Receipt.Overloaded());
  }
}
