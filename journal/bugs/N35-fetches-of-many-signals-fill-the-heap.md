# N35. When many watched senders end together, their fetches fill their node's heap

**Found by** a model review of the fix of [N30](N30-a-paced-backlog-turns-a-normal-end-into-no-connection.md), which caused it, on real nodes with no fault.

**How it showed.** 20,000 jobs each sent one row by name to an archive that monitored them, and ended. Their node died of `OutOfMemoryError`, or thousands of monitors gave `NO_CONNECTION` ahead of their rows.
With 2,500 jobs, the signal of one more job on a third node did so.

**Cause.** Each waiting signal fetched for itself, four times a second. Each fetch listed all that dead senders had in the lobby, kept that list until its answer, and asked for an overdraft for all of it.
So time and heap grew with signals times messages, and the repeated grants used up the mailbox's overdraft.

**Fix.** A lobby admits one fetch at a time for each watcher (`Fetching`, `FetchPauses`). That one serves all its signals. The next may begin 0.1 s after it has ended, or after 1 s without an answer.

**Test.** `BacklogByNameTest#manyJobsThatEndTogetherShareOneFetch`. With the archive on another node, it failed without the fix. The review's runs on real nodes now give `NORMAL` for all 20,000 jobs (one run), and for the job on the third node (4 of 4).

**What failed on the way.** Nothing.

**Cost.** A fetch that was refused is repeated after 1 s, not 0.25 s. A signal whose fetch is ignored waits 0.25 s for its next.
