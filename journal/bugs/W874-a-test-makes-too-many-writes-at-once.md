# W874. `JoinInACutTest` makes too many writes at once

**Found by** a run of the chat's tests, three classes at a time on three cores.

**How it showed.** One of the 200,000 writes that give repair something to do failed with "it could not start in time behind this node's other writes". In another run, the homes had not agreed 9 s after the heal.

**Cause.** The test began them all at once, so all had the same 30 s. It also demanded that six nodes on shared cores repair them in 9 s, which is not its subject.

**Fix.** It makes the same writes, 10,000 at a time. For a time it also repeated a read that said "try again". A review found that looser, since repair has a deadline, and the single read is back.

**Test.** `JoinInACutTest`.

**Cost.** None.
