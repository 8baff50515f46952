# N5. A kept process that is killed through a link on its own node is forgotten for good

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A singleton was linked to a process on its node that was passivated, or to its own supervisor that gave up. A minute later it ran nowhere.

**Cause.** Any orderly reason was taken for the process's own wish, also one that came through a link.

**Fix.** The runtime notes that a link ended the process (`AnyPid.isVictimOfALink`), and the ward then restarts it as it does when the partner is on another node. Two orderly ends stay final: an explicit `exit(pid, SHUTDOWN)`, which asks this very process to end, and a link that breaks while its own orderly stop hook runs.

**Test.** `SingletonComesBackTest#afterALinkedProcessOnItsOwnNodeIsPassivated` and `#afterItsOwnSupervisorHasGivenUp`. `#butNotAfterItsOwnStopHookHasEndedALinkedProcess` guards the exception.

**What failed on the way.** To restart after every orderly signal would have brought back each process whose stop hook ends its linked workers.

**Cost.** Two flags in each process. Not measured.

**Review.** By reading, only a link that ends the process sets the flag, and nothing was found.
