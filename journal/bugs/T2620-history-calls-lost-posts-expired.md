# T2620. History calls lost posts expired

**Found by** a model's attempt to break the fix of D2662, on real nodes.

**How it shows.** The volumes with a topic's oldest posts go missing on all its nodes. History says `expired` and not `lost`, although no post was near its limits, and although `status` names the loss. 0.1.0 said neither.

**Cause.** `Histories` takes any missing beginning for an expired one.

**Fix.** A home that gives up a gap as lost keeps its end in a row (`Losses`), and tells it to readers and to homes that repair. The last page of history says `lost` if that lies above the floor, and `expired` only for the rest.

**Test.** `LostBeginningTest`, and the case `disks/lost-is-called-expired`.

**Cost.** One more read for the last page of a topic that lacks its beginning. 0.1.0 passes over the row and the field.

**What lost.** To call every gap above the floor lost needs no row. But 0.1.0 has left such gaps where posts had expired. So a loss that 0.1.0 gave up still passes for expired.
