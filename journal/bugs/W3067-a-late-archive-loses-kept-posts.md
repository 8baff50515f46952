# W3067. An archive that is added after push loses posts if its backend fails at first

**Found by** a model's test of the fix of [W2592](W2592-a-late-archive-misses-kept-posts.md) on real nodes. It was never released.

**How it showed.** Posts were kept for 40 s, and the new archive answered 503 for 90 s. It got none of 20 posts. `status` was well, and the log said that the archive had them all.

**Cause.** Push had moved the rooms' marks past those posts, so nothing kept them between the tries.

**Fix.** A node with an archive has the disks keep all posts (`TopicKind#holdForExport`), from its start until it has seen that no filling is due. Readers are still shown none that has expired. `status` names each room that cannot be exported again, and the pause between tries is a minute at most.

**Test.** `ExportHoldTest` for the disks, and the case `operations/late-archive-loses-kept-posts`.

**Cost.** While the archive refuses one earlier post, no room's posts leave the disks. Every node with an archive reads one set every five seconds.

**The option that lost.** To move each room's mark back would hold only that room. But marks only rise, in every head and on every seat.
