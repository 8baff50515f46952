# S21. The remove of a record takes effect, and ends as `Refused`

**Found by** a tester of shared state, on real nodes.

**How it showed.** A node removed a record from a set of 100,000, with `retrying`, and was cut off 0.25 s later. The first outcome was `Unknown` and the last `Refused`, but the element was gone.

**Cause.** It came with the fix of [S11](S11-changed-records-as-elements-and-keys.md). The remove was on three disks, and the search for other spellings had not ended. So the retry was an add of nothing, followed by that search.
When this add was refused, that was reported as the outcome of the whole.

**Fix.** Such a retry submits nothing, and goes straight on with the search. So it ends as `Acknowledged` or `Unknown`.

**Test.** `ChangedKeysTest#aRemoveThatHasTakenEffectIsNeverRefused`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** None.
