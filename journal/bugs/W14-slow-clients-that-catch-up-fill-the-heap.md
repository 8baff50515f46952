# W14. Slow clients that catch up fill the heap

**Found by** a model review of the chat, on real nodes.

**How it showed.** Clients came back a megabyte behind, and read 20 KB a second or nothing. After 520 to 640 of them, a node with a heap of 512 MB ran out of memory and exited.

**Cause.** A session goes through a page of up to 512 KiB at its client's pace. A page that has left the mailbox counted in no budget, and each idle reader was given a whole one.

**Fix.** A node counts the pages that its readers are going through (`PageBudget`). From an eighth of the mailboxes' budget on, it asks for pages of half the size for each further sixteenth, down to 4 KiB or one message.
Mail beyond a quarter of the budget counts too. A fetch now says how many bytes are enough.

**Test.** `SlowReadersTest` in `node` failed before.

**What failed on the way.** Nothing. To drop the rest of a page and fetch it again was not built, since each slow client would be sent the same posts many times.

**Cost.** While slow readers hold much, or mailboxes are full, each `Reader` of that node catches up in more round trips ([T23](T23-stuck-readers-slow-the-replays-of-others.md)). Speed was not measured.
A slow reader still costs a thread and its smallest page.
