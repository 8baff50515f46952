# W2. A user who is put out of a room can stay in it, by joining another room again and again

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** Thirty connections repeated `join lobby`. Ten seconds after their user had been removed from `board`, she still read its posts and made her own.

**Cause.** The user had one doubt for all its rooms. It ended only if no repeated join of any room was open during a read, and until then nothing was passed on.

**Fix.** `Memberships` keeps a doubt for each room, and settles it by an agreed read of that room alone. Only a join of the same room can put that off, and such a join has passed the hook.
A read of all rooms is not relied on, since a client that keeps changing the list could, by reading, keep the homes from agreeing on it. That read is still made after a heal and for a session that expects other rooms, but it now holds up only sign-ins.

**Test.** `RemovedMemberTest`, with one more control, in which she keeps joining and leaving thirty rooms; that passed before the fix too. `LateLeaveTest` now holds up the read of one room in place of that of all, with the same stories.

**What failed on the way.** Nothing.

**Cost.** One agreed read for each room that somebody else has changed, where there was one for each user. A user has a few more small objects. Neither was measured.
A user whose own clients change its rooms without a pause can still hold up its own sign-ins.

**Review.** By reading only: nothing that a client does in another room reaches a doubt. `LateLeaveTest` holds up the read that now decides, with its stories and assertions as they were.
