# W697. A returning client is not told of a leave while a home is down

**Found by** a model's test of the clients on real nodes, at `3cbd999b`.

**How it showed.** With one node of five stopped, most returning clients got neither the last posts nor `left`. If they joined again, they got a gap in place of posts that were on disk.

**Cause.** `Omitted` waited for all three homes, and forgot a room that was joined again.

**Fix.** A stored span that reaches to the client's position shows the leave as well. So do the other homes, once fewer than three nodes have been away for 5 s, since every write is on three disks. A room that is joined again gets its remainder first.

**Test.** `NotesTest` and `LeftWithoutAHomeTest`.

**Cost.** One more read while a home is away. A client that had read beyond the span's end, or whose span is gone, waits some seconds more, and gets a lost gap that may stand for no post.
