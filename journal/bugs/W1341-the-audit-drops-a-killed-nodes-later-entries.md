# W1341. The audit drops a killed node's later entries

**Found by** tracing a collapse of thirty machines. Of about 73,000 lost deliveries, the killed node had made 1,154 and had signalled 41,276 in time. Eight gaps were not counted at all.

**Cause.** Between machines, a client's state reaches its next node through streams that may be many seconds behind. [W462](W462-the-audit-counts-a-killed-nodes-last-moment-twice.md)'s fix took that old copy for the truth, and dropped all that the killed node had entered since. So the client seemed live and unserved until the kill, and any gap, repeat or late signal in that time was never judged.

**Fix.** Those entries are kept as a fork of the client's timeline, and go through the checks of signals, repeats, joins and catching up. The client is still owed every post after the position that it took along, so `missed` is as before, and fails a durable run.

One count falls. A missed post is no longer also *overdue* if the killed node's own ledger shows that it was delivered there, or that the client was told in time. It is still lost if the killed node held it back for 5 s, if the client was live again there, or if the client ends live without it.

**Still counted against the system.** If the killed node entered nothing after the copy, its ledger cannot show what it delivered. Such posts count as lost, as 23,137 did in that run. This needs separate machines, since on one the copy is never behind.

**Test.** `KilledNodesEntriesTest`. Five of its eight cases failed before, and the other three hold the cases that must stay lost.
