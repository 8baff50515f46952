# S200. The note of a removal that was never sent hides an add

**Found by** a separate model review of the [notes](../notes-of-records.md), by reading. It was in no release.

**How it showed.** A kept process added `Go` beyond a cut. Its next run noted a remove of that, and ended before it was sent. A third run, whose version reads `Go` as `go`, removed `go`. After the heal `Go` was back, as in [S25](S25-a-late-add-of-another-version-undoes-a-remove.md).

**Cause.** A note took the place of all those within its fences, and a later run looked for other spellings only among noted rows.

**Fix.** A note takes another's place only if it names each of that one's places, and a later run looks among those too. To wait for the remove's acknowledgment was not enough: it may lie beyond another cut.

**Test.** `LateSpellingsTest#theNoteOfARemovalThatWasNeverSentHidesNoAdd`.
