# D2586. `recover --moved` has no effect if most voters stay on their machines

**Found by** a model's test of the operator's commands on real nodes.

**How it shows.** Four nodes crash, and the very volumes of two come back on other machines. `status` fears a loss and advises `--moved`. That command then accepts the loss: 9 of 24 topics have a new epoch, and their subscribers get a `Gap`. No data is missing.

**Cause.** While most voters can prove themselves, the moved nodes are admitted at once as old folders, and their seats record the loss. `adoptLastStart` does nothing after that.

**Why it is open.** No fix has been tried. A seat that still waits for an operator should not record a loss. By then the moved nodes have been admitted as old folders, so either the view must take a loss back, or membership must keep back just that start whose admission would make one. Both need membership to know which seats have merged, and a mistake in either hides a real loss.

**Test.** `OpenBugsTest#someVolumesThatHaveMovedKeepTheirEpochs` is marked. It runs the case `open/moved-comes-too-late` on real nodes.
