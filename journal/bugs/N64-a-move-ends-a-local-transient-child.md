# N64. The move of a kept process ends a linked transient child on its own node for good

**Found by** a model review of the core, by reading, and then shown on simulated nodes.

**How it showed.** Three supervised children were linked to a kept process that was moved. If it had run on another node, all came back, for one restart. If it had run on theirs, transient ones stayed down, and permanent ones each counted in full, so that their supervisor gave up. Where a kept process runs, and when it moves, is mostly not the application's choice.

**Cause.** `Kept.MOVED` is an orderly reason, and only a link from another node made such a death a loss.

**Fix.** A death through a link with the reason `MOVED` is a loss, wherever the moved process ran. That does not hold for a child that had begun its own orderly stop. Other orderly ends of a local partner, such as a stop or a passivation, still end a transient child for good, as in OTP.

**Test.** `LinkedToAMoverTest`, in which two cases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A transient child that is meant to end with a kept process on its node is now restarted after a move, as it is after a crash. Make such a child temporary.
A child that links to the saved pid again dies of `NO_PROCESS` until a limit is reached, and a model review saw that end its supervisor. So it already was if the kept process ran on another node. Such a child should use `reach()`.
