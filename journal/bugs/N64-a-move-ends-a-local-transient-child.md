# N64. The move of a kept process ends a linked transient child on its own node for good

**Found by** a tester of the core, by reading, and then shown on simulated nodes.

**How it showed.** Three supervised children were linked to a kept process that was moved. If it had run on another node, all came back, for one restart. If it had run on theirs, transient ones stayed down, and permanent ones each counted in full, so that their supervisor gave up. Where a kept process runs, and when it moves, is mostly not the application's choice.

**Cause.** `Kept.MOVED` is an orderly reason, and only a link from another node made such a death a loss.

**Open.** The cure is to count a move as a loss wherever it began. It is not in this version.

**Test.** `LinkedToAMoverTest`, in which two cases are expected to fail.
