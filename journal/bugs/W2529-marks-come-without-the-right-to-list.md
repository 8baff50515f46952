# W2529. Marks keep coming after the right to list is withdrawn

**Found by** a model's test of the clients on real nodes.

**How it showed.** The backend withdrew a member's right to list a room. `reads` was `forbidden`, but the others' marks kept coming.

**Cause.** A session kept the backend's first answer for as long as it was connected.

**Fix.** The answer stands for 2 s.

**Cost.** While marks are made in a room, the `list` hook is asked every 2 s for each connection that watches them. A mark can still come for 2 s after the withdrawal. Asking for each mark would close that, at up to a hundred calls a mark.

**Test.** `ConversationsTest#norDoesOneWhoHasLostThatRight`.
