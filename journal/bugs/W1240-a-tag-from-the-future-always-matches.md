# W1240. A tag from the future always matches

**Found by** a model's reading of the server API's tags, before their release.

**How it showed.** A `PUT` with the `ETag` of another user, whose record had had more changes, undid a removal. It would have undone every removal until the user's own version had caught up.

**Cause.** A request was stale only if its room had been touched above its base, and nothing checked that the record had ever had that version.

**Fix.** A base above the record's version counts as 0, like one of another era.

**Test.** `ProxiedChangeTest#aTagThatThisUserNeverHadUndoesNoRemoval`.

**What remains.** A tag names neither its user nor its room, so another's tag that is no higher than this user's version is taken for that version.
That is a known issue, and `ProxiedChangeTest#norDoesAnothersTagOfTheSameVersion` is marked for it.
