# W1240. A tag from the future always matches

**Found by** a model's reading of the server API's tags, before their release.

**How it showed.** A `PUT` with the `ETag` of another user, whose record had had more changes, undid a removal. It would have undone every removal until the user's own version had caught up.

**Cause.** A request was stale only if its room had been touched above its base, and nothing checked that the record had ever had that version.

**Fix.** A base above the record's version counts as 0, like one of another era.

**Test.** `ProxiedChangeTest#aTagThatThisUserNeverHadUndoesNoRemoval`.

**Second fix.** Another's tag that was no higher than this user's version was still taken for that version. After `finalize`, a hash of the user and the room is mixed into a tag's era (`MemberTags`). A foreign tag then reads as one of another era, and so counts as `"0"`. The shape of tags stays, and one that a backend has kept from before costs one 412.

**Test.** `MemberTagsTest#theTagOfAnotherUserOrRoomUndoesNoRemoval`.
