# S3. A kept process's fence drops another writer's acknowledged add

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Beyond a cut, plain code and a kept process on one node both added `invited`. The process was restarted on the other side and removed
the element. After the heal it was gone, although that remove had never seen the other writer's add.

**Cause.** All writers on a node share its dots. A second add of an element displaces the first row, and the writer then removes that one, to keep one row
for each element. So only the kept process's row was left, and its successor's fence removed it.

**Fix.** A displaced row is removed only if the new row *stands for* it (`Row.standsFor`): every fence that covers the new row must cover the old one too. That is so if
the new row has no stamp, or both are of one entity. Any other stays at its displaced position, where readers and removals find it.
An add that displaces a row also looks at the rows that were displaced before, so entities that add one element in turn keep one row each and no more.

**Test.** `LateWritesTest.anotherWritersAcknowledgedAddWinsEvenIfTheEntityAddedTheSameElement`, and `FencesTest.entitiesThatAddOneElementInTurnKeepOneRowEach`.
The new scenario `two-writers` catches the planted `fence-takes-anothers-add`.

**What failed on the way.** The scenario missed the planted bug at first. It reported the loss with `Simulation.fail` in the very last check of a trial, after which nothing looked.

**Cost.** One row for each entity of a node that has added an element, where there was one for the node. A repeated add makes one more look into the store.
Beyond 1,024 entities of one node that keep adding one element, rows can pile up until it is removed. Speed was not measured.

**Review.** By reading only, with fresh seeds of `two-writers`: nothing was found.
