# N3032. An orderly stop of the next owner loses the mail of a long move

**Found by** a model's test of moves on real nodes. 0.1.0 has it too.

**How it showed.** An entity with two minutes of jobs was moved to a node, which got SIGTERM 20 s later. That node waited for 100 s and exited. All that had been sent since the last try was gone: 212 of 420 jobs.

**Cause.** The successor on that node had the mail. A closing node only waited for its successors to start, and the old run has all the time that it needs while its work shrinks.

**Fix.** A closing node tells the old one (`Hasten`), which cuts its run short 5 s later. The successor [inherits](../inherited-mail.md) and starts, is closed in its turn, and passes on what it could not do.

**Test.** `InheritedMailTest#aNextOwnerThatClosesLosesNoMail`. On real nodes it is `moves/a-next-owner-that-exits-drops-mail`.

**Cost.** The old run ends as `UNFINISHED` although its own node stays, so its waiting calls fail, and it can lose the job in hand ([N97](N97-work-that-needs-answers-by-name-is-cut-off.md)). Moving the successor's mail to a third node would spare it. But its senders would have to be recalled and held back meanwhile, which was not built. It needs wire version 10.
