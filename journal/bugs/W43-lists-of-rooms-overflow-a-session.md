# W43. Leaves on one device overflow the session of another that reads slowly

**Found by** a tester of the chat, on three real nodes.

**How it showed.** A user was in 1,000 rooms. While its phone read missed posts at 40 or 100 KB a second, its laptop left 130 or 190 rooms. The phone was closed with 1011. No post was lost.

**Cause.** Each change sends each session the whole list of rooms, which weighed 150 KB. The user paces its sessions, but counted a list as one short message.

**Fix.** A list counts by its size, in the pace and in the bound on what the user holds back (`Audience`).

**Test.** The first story of `BurstOfLeavesTest`, which failed without the fix. The tester's runs were not repeated.

**What failed on the way.** Nothing.

**Cost.** A user may hold back up to 800 lists of 1,000 rooms for a session. Not measured.

**What is left.** A session that its client holds up for over 10 s is sent all that was held, and overflows as before. The tester's run at 40 KB a second is probably such a case. `BurstOfLeavesTest#norIfItWaitsForOverTenSeconds` is expected to fail.
To send only what has changed in a list would cure it. That is untried.
