# T2434. A clearing deletes what was published after it

**Found by** a model's test of the library on real nodes. A handler called `reviser.clear` and then published a snapshot, which was confirmed. The history was empty, in 10 of 10 tries and with no fault.

**Cause.** A clearing waited in the reviser's queue, and then cut at its own offset. What was published meanwhile lay below that.

**Fix.** It reads nothing, so it is published at once, in order with the handler's messages and in the commit of its save. The requests that it overtakes find their messages gone. Cutting at the call's offset lost: a notice says that all before it is gone, and every client relies on that.

**Test.** `RevisionsTest#aClearingTakesWhatWasAskedBeforeItAndNothingLater`.
