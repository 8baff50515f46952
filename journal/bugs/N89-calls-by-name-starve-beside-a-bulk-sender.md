# N89. Calls by names that are not cached time out beside a bulk sender

**Found by** a model review of the second fix of [N65](N65-a-burst-of-waiting-messages-ends-a-slow-stream.md), on three real nodes with no fault.

**How it showed.** Two threads filled a link of 3 MB a second with sends by pid. Of 200 calls of 8 KB, each to another kept name that was not cached, 181 timed out after 5 s, and 199 if they were made at once. Before that fix none did, and they took 2.4 s.

**Cause.** Each of those lobbies now needed a turn, and a stream gave one turn each time it cleared, however little that added. Beside a bulk sender it clears only a few times a second.

**Fix.** Each time the stream clears, backlogs have their turns until together they have added 512 KiB (`Turns`).

**Test.** `SlowLinkTest#manySmallBacklogsGetThroughBesideABulkSender` failed without it. On real nodes no call timed out, and the medians were 2.5 and 2.7 s. Each side was run once.

**Cost.** Waiting backlogs can add about twice as much at once as before. Beside a bulk sender they still get only that share of the link, so calls of many megabytes in all can time out there.
