package dev.troupe.topics.runtime;

import dev.troupe.topics.owner.OwnedKind;
import dev.troupe.topics.relay.RelayKind;

/** Both sides of one kind of topic on this node. */
record LocalKind(OwnedKind owned, RelayKind relays) {}
