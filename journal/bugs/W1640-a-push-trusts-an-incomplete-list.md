# W1640. A push trusts an incomplete list of members

**Found by** a model's reading of the code, and then on seven real nodes with cuts of three against four. The backend was never told of one offline member for one of 714 posts. It was in no release.

**Cause.** `Absences` read the room's list, and did not look at whether that was complete. Just after a heal, the list's homes lack those who joined during the cut. The export then passed the post for good.

**Fix.** The export of a room fails, and is repeated, until its list is complete.

**Test.** `JoinInACutTest#theBackendLearnsThatThoseWhoJoinedInTheCutHaveMissedAPost`. Before the fix, the backend learned of none of its 20 users.

**Cost.** A list is not complete while one of its three homes is dead. So with push turned on, a death holds up the push and the archive of three in N rooms until the node is back or removed. A room whose list never stands still for a second waits too. That wait is gone: the members that the list has are now told at once, and [the export goes on](../conversations.md#push).
