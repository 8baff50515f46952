# W2731. A busy clerk stays on a slow node

**Found by** the logs of the seventeenth run on thirty machines.

**How it showed.** Two clerks on a starved node asked for 68 moves, and stayed for up to a minute. They held a sixth of all open joins, and the set-up's memberships took 97 s in place of 51.

**Cause.** A move holds an entity's mail back for a second, and ends only if the entity has finished its work by then. A change took longer, and more came between the tries. So only the last try got through, after 15 s in which the work had not shrunk.

**Fix.** A clerk that is leaving begins no change. The calls for those fail as it stops, and their senders repeat them, as they do after any unknown outcome.

**Test.** `ClerkMovesTest#soDoesOneThatAlwaysHasWorkAndEachChangeIsMadeByItsSecondTry`.

**Cost.** A change that comes while a move fails waits for its timeout of 3 s.

**Lost: to keep the changes on the node, and send them on after the move.** A call watches the process that has taken it, so it had failed by then.
