# W43. Leaves on one device overflow the session of another that reads slowly

**Found by** a model review of the chat, on three real nodes.

**How it showed.** A user was in 1,000 rooms. While its phone read missed posts at 40 or 100 KB a second, its laptop left 130 or 190 rooms. The phone was closed with 1011. No post was lost.

**Cause.** Each change sent each session the whole list of rooms, which weighed 150 KB. The user paces its sessions, but counted a list as one short message.

**Fix.** A session is sent the whole list only when it asks, and after that only what has changed (`RoomList`). A change has a digest of the list that results. A session that gets another result, as after a list from an earlier run of its user, asks for the whole list again.
Lists and changes count by their size, in the pace and in the bound on what the user holds back (`Audience`).

**Test.** Both stories of `BurstOfLeavesTest`, which failed without the fix, and `RoomListTest`.

**What failed on the way.** The first fix only counted a list by its size. A session that its client held up for over 10 s was sent all that was held, and overflowed as before.

**Cost.** One more kind of message between a user and its sessions. Each session keeps its last list, which is the user's own only on the same node and until the first change. Not measured.

**Review.** On three real nodes a phone read 40 KB a second for 25 s while its laptop left 300 of 1,000 rooms. Before the fix a phone on another node than its user was closed with 1011. With it the phone got every post and every `left`, on either node.
In a rolling upgrade from a build without the fix, an old node cannot read the new message. Its sessions of a user on a new node are `interrupted` at each join or leave, and signed in again at once. They lost nothing.
