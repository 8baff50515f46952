# W60. Once cut-off nodes are removed, homes that lack a leave overrule its note

**Found by** a separate model review of the [notes](../notes-of-the-chats-users.md), by reading.

**How it would show.** All three disks of a leave stay beyond a cut until their nodes are removed. Five seconds later the client, which was told `left`, has the room again.

**Cause.** Homes were believed against a note while fewer than three *members* were away.

**Fix.** A note has the number of its view. It also stands while a start has come or gone since then, and the horizon has not passed that (`Chat.mayMissWritesSince`).

**Test.** `NotesTest#andAfterThoseNodesHaveBeenRemoved`, with a staged view.

**Cost, and options that lost.** If one node restarts while another is dead, an operator's removal from a room with an older note waits until the dead node is removed.
To wait whenever the horizon is behind would do that to newer notes too. To wait only while all members are in reach would leave the hole open beside one more death.
