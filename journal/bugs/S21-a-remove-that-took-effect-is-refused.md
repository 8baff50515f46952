# S21. The remove of a record takes effect, and ends as `Refused`

**Found by** a model review of shared state, on real nodes.

**How it showed.** A node removed a record from a set of 100,000, with `retrying`, and was cut off 0.25 s later. The first outcome was `Unknown` and the last `Refused`, but the element was gone.

**Cause.** It came with the fix of [S11](S11-changed-records-as-elements-and-keys.md). The remove was on three disks, and the search for other spellings had not ended. So the retry was an add of nothing, followed by that search.
When this add was refused, that was reported as the outcome of the whole.

**Fix.** At first such a retry submitted nothing, and went straight on with the search. Since [S32](S32-a-remove-in-onstop-ends-unknown.md) the search comes before the remove, which is then like any other write.

**Test.** `ChangedKeysTest#aRemoveThatHasTakenEffectIsNeverRefused`, which was seen to fail without the first fix. It cut during the search, and now cuts while the homes sync the remove, with the same assertions. That form passes without the first fix, so `#aRemoveThatIsOnThreeDisksIsNeverRefused` keeps the old cut.

**What failed on the way.** Nothing.

**Cost.** None.
