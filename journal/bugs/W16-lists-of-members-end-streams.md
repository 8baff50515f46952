# W16. Requests for a large room's members end streams

**Found by** a model review of the chat, on real nodes.

**How it showed.** One user's 32 connections each asked 190 times for the members of a room of 3,000. Both streams to their node ended, and 6 of 10 bystanders got a `gap`. A stream also ended when each member asked once, all at the same moment.

**Cause.** Each request was a survey of its own. Each node answered with up to 1,000 names, without a look at congestion.

**Fix.** Equal requests of one node share a survey (`SharedSurveys`). It is always one that begins after the request, so a complete list says what it did before ([T15](T15-a-complete-list-lacks-a-slow-node.md), [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md)).
And an answer waits for room on its stream, as a page does (`OwedLists`). So does the owner's list of nodes. A node keeps 32 MiB of such answers at most, and beyond that the list fails.
The topics' other answers are of a small fixed size, or took turns already.

**Test.** Two stories of `ManyListsTest` failed before, with a stream that had ended. A third holds that no request gets an older survey.
The review's three cases (one burst, repeated bursts, each member once) pass on three real nodes, and no list was refused.

**What failed on the way.** Nothing. A limit on a node's open surveys was not built: one silent node would fill it, and keep all other rooms from being listed.

**Cost.** A request that meets an equal one waits for the next survey, 0.25 s at most. In the review's bursts about half of the asking connections were closed as `too_slow`, since 190 lists now come almost at once.
Speed was not measured.
