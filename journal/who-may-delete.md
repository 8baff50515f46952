# Who may delete

**The problem.** Each seat deleted by its own head and by the rules that it had last heard. That lost copies after a raise ([S2400](bugs/S2400-a-seat-deletes-by-limits-that-were-raised.md)), brought withdrawn texts back ([S2401](bugs/S2401-a-withdrawn-text-returns.md)), and let erasures miss a post ([S2402](bugs/S2402-an-erasure-misses-what-an-absent-seat-keeps.md)). It had been mended several times for a kind's limits, and came back with a topic's own.

**The rule.** A seat deletes only what a majority has just confirmed, and never takes that back. An erasure commits the floor that it relies on.

1. A pass notes the time and the kinds' rules. It then gets the heads from a majority of the seats, and then has most members confirm its view. The order matters: a size is judged by a head, so the members come last.
2. A floor only rises, and covers all below it. A home gives up a gap as expired only by taking over another's floor.
3. An erasure passes over expired records only once a cut says so. At first it was enough that all five seats were rid of them, but [a former seat can return](bugs/S2850-a-former-seat-brings-an-erased-post-back.md).

**Hiding.** Sweeps have a slack of a sixteenth of the limit, and of an hour at most. Reads used to delete, which made a limit exact. Now a reader sends what its own confirmed head calls expired, and the seat passes over that without changing anything. A node hides nothing after a pause of three seconds, until the members have confirmed its rules. Scans, exports and the reviser see hidden messages, since a raise shows them again.

| Option | Why it lost |
| --- | --- |
| A commit for every expiry | A quiet topic would need a proposer that deposes no holder, and full disks could not be freed. A kind's limits are not in the head, so the members would still have to be asked |
| To compare again after each raise | It repairs only while a copy is left, and it lowers floors |
| To tell an expiry from a restore's hole by asking again from one's own floor | A seat that has given up a hole answers as one that has deleted. So `Fetched` has the floor itself |
| To have the chat's erasure withdraw an offset that it found gone | If the absent seat returns in between, that withdraws somebody else's post. The scan asks the owner for the cut itself |
| To hide by the last confirmed time | It lags by up to ten seconds, and a topic's own age needs no member's word |

None of those was built, so there are no numbers.

**Checks.** [The model](../experiments/expiry-model/model.py) has one log on five seats. Its stories show each bug under the former rule, and its random runs catch each planted mistake. It is random, and proves nothing. The hidden post that is erased and then kept longer was added to it after the code was written. The simulator's `expiry` has the real code, with saves, edits, changes of limits and absent seats, and `verify/planted/expiry-*` are the mistakes that it or a story must catch.

**What remains.** A lowering that ends as unconfirmed may still delete. A message that had expired before a raise may stay on some disks only, and then show again. A kind's raise holds once most members have its view. A node of 0.1.0 still deletes alone, so raise no limit during the upgrade.
