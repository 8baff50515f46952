# N752. A closing node revives entities that have ended

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** Entities called `self.stop()` in their last handler while `node.close()` ran. All started again on other nodes.

**Cause.** Every death on a closing node counted as a displacement, whatever its reason.

**Fix.** An orderly end that is [not the closing's own](N762-a-close-retires-linked-entities.md) retires the entity, and the node waits for that before it closes.

Since the later fix of N762, that holds only for an end that began before the close.

**Test.** `StayingStoppedTest#andIfTheirNodeIsClosedJustAfterTheirLastHandler`.

**Cost.** A close waits for the removals that are under way.
