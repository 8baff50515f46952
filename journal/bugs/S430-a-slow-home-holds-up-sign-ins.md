# S430. A home with a slow disk holds up sign-ins for as long as it is slow

**Found by** the first [run of sick machines at full size](../sick-machines.md#at-full-size).

**How it showed.** One of six nodes took 450 ms a sync, and rested. On healthy nodes 18 posts failed, since their clients were still signing in after 10 s. The last client was back only when the disk was well.

**Cause.** A turn of the store took 2,048 jobs, which at that pace is 4,500 a second. The presence of 167,000 clients that moved filled the line for half a minute. A home's signs of life pass that line, so its subscribers did not leave. This was found by reading.

**Fix.** A turn takes half of what waits, up to the 16,384 that repair may take. Small results now have a bound in bytes, since their number no longer is one.

**Test.** `StallingHomesTest#aHomeWithSlowSyncsKeepsUpWithABurst` failed without the fix. At full size all clients were back after 16.4 s, where it was 24.4, and no post failed.

**What is left.** A sign-in that such a home feeds still waits for one or two of its syncs.
