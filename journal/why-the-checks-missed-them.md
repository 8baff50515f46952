# Why the checks missed them

## The problem
At `653a2c0` every test and `bin/verify` passed. A history check that was written from the documents alone then broke P1 in 9 seeds of 10, and reading found two holders of
one name, tokens that fell, and acknowledged writes that were undone. This page is about why our own checks had seen none of it. There were five reasons.

**The simulator left out the code that was wrong.** It ran the protocols, but no processes, remote pids or routing by name, and a stand-in imitated the check of the lease. Every
bug of order lay in what was left out. It now runs whole nodes on one thread. Its first sweep of them found more: sends that starved behind a recalled holder, and moves that never finished.

**The workloads did one thing at a time.** The order of sends by name was checked, and that of sends by pid, but not one sender mixing them across a cut. No scenario reset a counter or removed
from a map, though the documents credited them with both: planted as no-ops, those were caught by 0 seeds of 60. Everything used monitors, so the storm of links never came.

**The faults were the ones that we had designed for.** No machine was replaced while it was still running, no disk hung, and no cluster went back to its backups. Progress was checked only after
all faults had ended, so a node could refuse everything during a fault and pass.

**The checks excused too much.** Any later write excused a missing value. The audit excused an undone join and a false `not_in_room`. State had 60 s to recover where 3 are promised, and a write's
deadline was not checked at all.

**The checks were written with the code.** They shared the code's idea of what a promise covers. That reason did not go away:
- The first check of the new write deadline could not fail. Only its planted bug showed that.
- The test that replays fuzzed inputs could not fail either, because tests switch logging off.
- Three checks were loosened while bugs were being mended, each with a plausible reason. A model review had all three made strict again, and the system was mended instead.
- A second outside check of the mended code found four more violations within half an hour. Two needed no fault.

## What we do now
Each bug is put back as a patch in `verify/planted`, and `bin/plant` shows that the random checks catch it. A change to a fault test is read by a separate model review. An excuse must name
the fault, the nodes and the time that it covers.

## What is still thin
Some planted bugs are caught by few seeds: a namesake that settles by 1 of 200, a write after a lost name by 1 of 100. A sweep of a few hundred seeds says little about those. The rare violations of P1 and P2
that the whole-node scenario has shown came at about one seed in a thousand or fewer, so after a change to routing, sweep five thousand.
