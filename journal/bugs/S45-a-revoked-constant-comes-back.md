# S45. A new enum constant that an earlier run has taken out comes back

**Found by** a model review of the fix of [S22](S22-a-fence-erases-a-newer-versions-fields.md), on real nodes.

**How it showed.** A kept process on version 2 took the new constant `ADMIN` out of a set, beyond a cut. Its next run, on version 1, changed the title. After the heal `ADMIN` was back. If the process had put another new constant in its place, the set had both. A map kept the old value under a new constant.

**Cause.** Readers took the unknown fields of the late row in place of those that the later value had carried. They only added its unknown constants.

**Fix.** A constant that was carried gives way to whatever the late row has in its place, be that nothing. If another writer had put it in, the register has a value with it and one without.

**Test.** `SparedValuesTest.aNewConstantThatWasTakenOutOfASetStaysOut` and `whatWasWrittenInPlaceOfANewConstantOrUnderItStands` were seen to fail without the fix, but for the former's case of another writer, which was not run so. The review's four stories pass on real nodes.

**What failed on the way.** Nothing.

**Cost.** None.

Since [notes](../notes-of-records.md), the second test is `aNewConstantThatWasReplacedStaysOutAndWhatIsUnderOneStands`.
