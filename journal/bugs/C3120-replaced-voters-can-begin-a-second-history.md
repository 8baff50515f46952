# C3120. Replaced voters that run on beyond a cut can begin a second history

**Found by** a model of [the rule](../a-machine-vouches-for-its-disk.md) that lets most voters begin an epoch. It was not shown on real nodes. 0.1.0 had no such rule.

**How it showed.** `VotersModel` tries every short history of five voters with two machines each: restarts, copied folders, snapshots, an operator's word and any cuts. The real `Quorum` judges each call. Three histories ended with two released views of which neither came from the other, and so with two clusters.

| The history | Why the restart of all went on |
| --- | --- |
| a and b are replaced while they run. c is moved, and the operator confirms c alone. Later c's old machine starts again, beside the old a and b | A confirmed voter did not count as moved. But the word is only that nothing runs there now |
| a, b and c are replaced while they run. A seal names the new three, and is never released. All restart on that seal | Only its own voters were doubted, and they had not been replaced |
| A call to all replaces b and c, and fails. The next, on its proposal, replaces a too | Each call saw at most two voters in doubt |

**Cause.** A base that is not released has not ended the epoch before it. `Quorum` looked only for rivals among the base's own voters.

**Fix.** It now also doubts the outgoing voters of such a seal, and the members that such a proposal lists as unconfirmed. A proposal does not say who had moved, so one is taken to have. `confirm` no longer makes a moved voter count as unmoved.

**Test.** `VotersModelTest`, and three tests in `SureVotersTest`. The model found each history before its fix, and now holds in 1.5 million states with four further starts and two further views, and in 8.5 million with three and three. The suite runs the first. It also catches two planted mistakes: taking an orderly stop for proof, as after a stop, a snapshot, a run, a stop and a rollback; and a copy that saves a view which only two voters know.

The model leaves out voters that change their names, `down`, and clocks that go back. It takes a call for one step.

**Cost.** A restart of all needs `confirm` a little more often: if two voters come back elsewhere without an orderly stop, and the last view on disk was itself that of a restart or a seal.

**The first fix stopped sound restarts.** A seal had dropped the locations of its outgoing voters, so even a voter that restarted in place was doubted, and the cluster waited for `confirm`. The simulator showed that in seed 68 of `membership`, 73 of `records` and 128 of `logs`. A seal now keeps them, and the suite's model holds with them. One that 0.1.0 has saved lacks them, and can still need `confirm`.

**What lost.** A first model, in Promela, searched 4,000 states a second, since it could not use that the five voters are alike.
