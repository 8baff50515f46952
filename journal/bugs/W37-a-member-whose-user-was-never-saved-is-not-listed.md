# W37. A complete list lacks members whose users' starts were never saved

**Found by** a model review of the chat, on three real nodes.

**How it showed.** Twenty new users signed in while one node was down. It came back, their joins were `done`, and they went offline. Half a second later one node was killed, or all three were restarted.
From then on `members` listed none of them and said `complete`, until each signed in again.

**Cause.** Members are listed by their users' feeds, so a member's user must be a kept process whose start is on disk. A sign-in only reaches the user. With two disks the write of its start failed, and it is tried again
only after 5 s and in a calm cluster. A join did not wait for that, so the replicas' memory was all that kept the user.

**Fix.** A join is written only once the user's start is confirmed (`Chat.keepUser`), as an import was already. That comes before the write, since an unconfirmed join may take effect too.

**Test.** `UnsavedUserTest`, which failed without the fix. The review's two runs, with one kill and with a restart of all, now list all twenty.

**What failed on the way.** Nothing.

**Cost.** Each join asks the user's node one more question, beside that for the room's head. The first join after a user has started or moved also waits for a write to three disks.
If that cannot be written, the join is refused as `unavailable` after 3 s.
