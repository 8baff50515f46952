# S47. A kept process's late write hides another writer's revocation of a new constant

**Found by** a model review of the fix of [S45](S45-a-revoked-constant-comes-back.md), on real nodes. The fix of [S22](S22-a-fence-erases-a-newer-versions-fields.md) caused it.

**How it showed.** A kept process on version 2 wrote a value with the new constant `ADMIN` beyond a cut. On the homes' side another writer took `ADMIN` out, and the process, now on version 1, changed the title. After the heal there was one value, and it had `ADMIN`.

**Cause.** A `set` noted another writer only if that one's value had an unknown part. A constant that is taken out leaves none.

**Fix.** It notes every other writer whose value it replaces. So the register has a value with the constant and one without.

**Test.** `SparedValuesTest.anotherWritersRevocationOfANewConstantIsNotHidden` was seen to fail without the fix.

**What failed on the way.** Nothing. The review's other story, in which the other writer clears the register, is among what is left of S22.

**Cost.** If another writer has set the register, a late row with unknown parts now gives two values, also where that writer had not touched those parts. An older version's `set` is then refused until the newer one has written. If the field was removed for good, it is refused until an `overwrite`. A model review showed that with one running version: an `overwrite` during such a cut had to be repeated after the heal, which it had not before the fix of S22.
