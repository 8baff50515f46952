# S25. A kept process's late add from another version undoes its remove

**Found by** a model review of shared state, on real nodes.

**How it showed.** Version 2 added a field to a set's element, and its constructor replaced the default. A kept process on version 1 added an element just as its node was cut off. Its successor on version 2 removed it, which was acknowledged. After the heal it was back.

**Cause.** A fence covered one place. The other [spellings](S11-changed-records-as-elements-and-keys.md) got one only if a row was found there, and the late add was beyond the cut.

**Fix.** [Notes](../notes-of-records.md): the remover decodes the noted add with its own constructor, and removes it by its dot. `LateSpellingsTest`, formerly `RechecksTest`, and the scenario `versions` test it.
The rest of this page tells of the earlier, partial fixes. Stored lenses are still enforced, and all else is deleted.

**The first fixes.** A kept process's remove or `set` also fences the spellings that an earlier version would write: those that lack some fields, and still read as the same value (`Codec.shorterFormsOf`).

For fields that the remover lacks, each fence has a `Lens`: all the fields that its version knows of each record type in its own element or key. It covers a row of an earlier run whose place lies in its scope once the other fields *of those types* are taken out.
The remover's decoder skips just those fields, so it reads the two as equal, and would have removed that row had it observed it. A lens counts for its own fence alone, and only a fence with the same lens supersedes it.
A row that arrives is checked against each lens. For rows that came before the fence, a home reads the collection through (`Passes`). It remembers a collection in which no row has such a field, so with one version that happens once.

No lens shows what a constructor changes, as by putting a text in lower case. So a node remembers the acknowledged removes and `set`s that were made while some node was away, and searches again when nodes come or go (`Rechecks`).
A spelling that has turned up gets a fence with the point of that write.

Those searches used to end with their node. Now such a write also leaves a `Reminder` on three disks, with its fence and a fingerprint of the code that reads its elements and keys (`KeyCode`):
the class files of those records and of all classes that they refer to, however indirectly. While its owner is out of reach, each node with that fingerprint searches in its place (`Reminders`), also the same node after a restart.
A node with any other fingerprint leaves it alone, since its constructor may make equal what the remover told apart. Records whose constructors only check their arguments need no reminder.

**Test.** `ChangedKeysTest#anEntitysRemoveHoldsAgainstItsLateAddOfARecordThatLackedAField` was seen to fail without the first part. `andOfOneThatHadAFieldMore` and the five tests of `SpellingsTest` that name S25 were expected to fail until the lens.
`LensesTest` gives a store 200 random histories of two versions in any order, with restarts, and compares what is left with what decoding says. `UnrelatedKeysTest` guards against S40.
`andOfOneThatOnlyAConstructorMakesEqual` was expected to fail until the rechecks, which `RechecksTest` also tests.
Its tests of a restart, of another node and of one that comes late were seen to fail without the reminders, and `aNodeWithOtherCodeLeavesItAlone` with one fingerprint for all code. `KeyCodeTest` shows which records get one.

**What those left open.** If only a constructor makes the two equal, the late add can be seen from the heal until the next search, which took under 3 s in the simulator.
If the remover's node has stopped, it stays until a node with the same code uses that kind of collection. `RechecksTest#itHoldsAlsoIfTheRemoversNodeHasRestarted`, in which none ever does, is expected to fail.
By reading, the same holds beyond 15 foreseen spellings, and for filled-in fields of records inside collections.

No fix is possible while that code runs nowhere. A home gets the same bytes, a fence over `java` and a late add of `Java`, whether or not the remover's constructor makes them equal. In one case it must drop the row, and in the other that would lose an add.
Its own constructor does not tell, since it may run a third version. The remover cannot list in advance all that its constructor would make equal.

By the code, the searches also still end with their node in these cases:

- The element or key may hold any record, as in a field of type `Object`, or a class file cannot be read. Then there is no fingerprint.
- The node stops before the reminder is stored. A write waits half a second for that, and is then acknowledged anyway.
- Its code may take something from its surroundings, such as a setting or a class that it finds by reflection. Then there is no fingerprint either ([S49](S49-a-reminder-removes-what-a-setting-told-apart.md)).
- Its class files have changed since the JVM started, or lie in no plain file ([S50](S50-a-replaced-jar-gives-a-false-fingerprint.md)).

**What failed on the way.** The first form of the fix caused [S34](S34-removes-of-records-run-one-at-a-time.md).

A first lens was a row of its own, which counted for all fences of a run and stripped types that it did not list. It removed acknowledged entries with one version running, and was undone: [S40](S40-a-lens-removes-what-nobody-removed.md).
It also missed two cases. A third run's fence replaced the one that it needed (`aFenceOfTheOtherVersionDoesNotLiftAnEarlierOne`), and homes that had the add first kept it (`homesThatHadTheLateAddFirstDropItToo`).

**Cost.** A kept process's remove or `set` under a record decodes it once more for each of its fields, so its constructor sees defaults there. Each spelling that is foreseen costs one more observation and one more fence.
Format: such a fence grows by 16 bytes for each type and 8 for each field, and earlier builds misread it. A home reads up to about 8,192 rows more at a commit while a pass lasts, and remembers up to 16,384 collections.
While a collection holds a kept process's rows with a field that the remover lacks, each remove there asks for another pass. In one of over about 1,000 rows, a late add that got to a home before the fence can be seen until the pass comes to it.
After a change of who is in reach, a node searches seven times more for each of up to 10,000 writes under records, 64 at a time, also with one version. Speed was not measured.
While a node is away or has just come back, a kept process's remove or `set` under a record whose constructor changes values waits for one more write. Each node that uses such a kind reads its reminders five times after a change of who is in reach, and searches for each whose owner is gone.
There is one reminder for each process and place, like the fences. It goes 16 s after all nodes are back. If its code runs nowhere, a node with another fingerprint for that kind drops it after a calm hour. Without such a node it stays.

**Review.** A model review ran the reminders on five and six real nodes. With two versions of a record and a restart of the remover's node, the late add stayed in 0 of 10 sets, and in 10 of 10 before.
A constructor that reads a setting lost an acknowledged add, which is [S49](S49-a-reminder-removes-what-a-setting-told-apart.md) and is fixed.
With one version, 100 kept processes wrote while nodes were frozen, killed and drained. No write was refused, and all 500 sets were right.
The 9,000 reminders of a killed node were gone about 45 s after all nodes were back. Until then each node spent about half a core on them, since each searches for all.
