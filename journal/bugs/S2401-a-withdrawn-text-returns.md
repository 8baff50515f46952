# S2401. A withdrawn text returns once its withdrawal has expired

**Found by** a model's tests of the store and of the operator's procedures, on real nodes.

**How it showed.** A node was down while a message was withdrawn, and until that notice had expired. If the limit was then raised, or another node was down, history showed the first form again. The other homes then fetched it back.

**Cause.** The home gave up the gap with the amendment as expired, and kept the older blocks. It then counted the amendment as applied. The comparison of [S646](S646-a-copy-that-was-deleted-early-is-not-fetched-again.md) lowered the others' floors.

**Fix.** Each answer to a fetch tells the seat's floor. A home that finds nothing for a gap takes over the highest floor, and deletes all below it. Every expiry raises a floor, also that of a stray or of a head's block. A head's block that arrives without its records is a gap, unless nothing is left below it. The comparison is deleted.

**Test.** Three stories of `ExpiryStoriesTest` failed before. The case `retention/withdrawn-text-and-a-raised-limit` is on real nodes.

**Cost.** A seat that lacks earlier blocks keeps an expired one for the 135 s of a key.
