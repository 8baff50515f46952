# N6. A singleton that rests while its node is drained never starts again

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** A singleton was given up, and its node was drained during the rest. A minute later it ran nowhere.

**Cause.** A drain only forgot a process that was given up, and giving up had removed its start from the ledger.

**Fix.** A singleton counts as kept while it rests. Its start stays in the ledger, a drain hands it to an heir, and a closing node releases it to the wardens. On the new node it starts at once, since only its old node knew of the rest.

**Test.** `SingletonComesBackTest#afterItsRestAlsoIfItsNodeIsDrainedMeanwhile`.

**What failed on the way.** Nothing.

**Cost.** None known.

**Review.** A resting singleton also came back after its node had crashed, after a restart of all nodes, and after its node had stopped its kept processes and gone. One that was stopped during its rest stayed stopped.
