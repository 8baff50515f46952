# One command for lost disks

**The problem.** After a crash beside a lost disk, a move of volumes or a restore, the cluster rightly waits for an operator ([S414](bugs/S414-lists-of-members-stay-incomplete.md), [S9](bugs/S9-a-rolling-restart-forgets-a-removed-node.md), [N34](bugs/N34-a-process-started-during-a-cut-stays-down.md), [D610](bugs/D610-volumes-that-move-begin-a-new-epoch.md)). That operator needed three commands, in an order and with ids that came to light one after another. A trial of a correct restore gave seven warnings, and one said `ACKNOWLEDGED WRITES MAY BE LOST`. A node of another release advised `down` for four healthy nodes.

| Option | Verdict |
| --- | --- |
| Let the cluster decide | S414's page proves that no node can |
| One order to a node, which gives up whatever is silent | A node that restarts meanwhile would be given up, and no question could be asked when a loss turns up later |
| A loop in the command, over the three existing orders | Chosen. It adds no protocol, can be repeated, and gives up only the members that were named |

**Healthy nodes.** A silent member whose address accepts a TCP connection is paused, or refuses this node. `status` then gives no advice to drop it, and `recover` refuses. A proxy may accept for a dead node, so `down` still works. Beyond a cut nothing can tell, which is why the command asks. The log no longer advises `down` at all.

**Restores.** `restore` leaves a mark that the first start as a member removes. The loss is worded as a restore only while every member, and every start that is waited for, has a node with that mark, for an hour at most. So a backup that lacks a folder, and any later loss, get the alarming words.

**Not changed.** S414, S9 and N34 still need this command, and their marked tests, which have no operator, still fail. The nodes' logs reported the restore's loss as one until [D2180](bugs/D2180-the-log-words-a-restore-as-a-loss.md).
