# T2431. Lists of rooms with edits end a node, or never come

**Found by** a model's test of the real client on real nodes. One user with two rooms of 512 long posts and 80 edits ran a node of 600 MB out of memory by asking for its list. In a room with 950 long unread posts and one edit, none of 800 members got a list within 20 s.

**Cause.** To find the last message below notices, a summary gathered up to 512 whole records, whatever their size. To count, it read every unread record below the last notice. Each reader did both anew.

**Fix.** `DurableKind.readBack` reads backwards in pages that are bounded by bytes. A `MessageCensus` keeps only which offsets are messages, for up to 1,001 of them, and all of a node's readers share it. After a further notice it reads only down to the census before, and takes that over less what was withdrawn. A count in the head lost: it would give only the whole, and not what follows a reader's mark.

**Tests.** `RevisedSummariesTest` measures what the disks read for the last message, for a crowd and after a later notice.

**Cost.** A node keeps the censuses of 256 topics of each kind, which is 6 MB at most. The first count of a revised topic on a node still reads up to 1,001 messages and the notices between them.
