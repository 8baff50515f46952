# Notes of records

**The problem.** Any three nodes acknowledge a write, so a kept process could not know what its last run had written. Its fences overruled those writes unseen.
That is right for equal bytes. For records it gave [S22](bugs/S22-a-fence-erases-a-newer-versions-fields.md) and [S25](bugs/S25-a-late-add-of-another-version-undoes-a-remove.md), whose partial cures had the homes guess, and caused S34, S40, S43, S44, S45 and S47 to S50.

**The rule.** A kept process's delta of records is sent only once a note of it is on a majority of its name's seats. The note stays until all three homes have the delta. A later write takes the noted rows as observed.
A home answers only once it has caught up from another, so one home and the notes show all that the process has written.

## Options

Only the chosen ones were built.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Does a successor send noted deltas again? | No. Notes are only looked at | Sending brings a row back once its fence or its writer is forgotten, needs traces and baselines in the note, and a withdrawal before each refusal |
| Notes, or only "a run has written here", and wait? | Whole notes | Waiting refuses a moved process's writes until the heal |
| When are they read? | At a run's first write of records, from a second log of the name | At the start, every process would pay. In the first log they would share a head with saved state and topics |
| Who says that all homes have it? | The homes, asked after the write, once for all of a key's notes | The write's own answers come from the homes of a view that may be old |
| A note of a delta that got nowhere | Goes when the [horizon](the-horizon.md) passes the view in which it was sent | Asking when its node ended needs a history of views |
| The chat's memberships hold a `Position`, which is a record | The records of topics count as plain values: no application can change them | Each join would have been noted twice |
| Full notes | A write waits while room may come, and is then refused as `UNAVAILABLE` | `OVERLOADED` was built. `retrying` repeats that at once, and spun until the heap was full |

## What the plan had missed

Taking the noted row as observed is not enough for S22's own test. There another writer clears the register, and the noted value, which that clear has not seen, brings the cleared owner back.
That is what a heal before the `set` would have given, but the earlier cures had promised more. So where another writer's concurrent `set` or `clear` differs from the process's own last value in unknown fields, the `set` stores a value for each.
They are two plain rows, so nothing is left for readers or later writers to work out. A clear shows as a home that has removed what the noted write replaced, without having that write.

## What went

Rechecks, reminders, clearings, the fingerprints of class files, foreseen spellings, and the writing of lenses, lineages and legacies. A folder of format 6 may have been stopped in a cut, so stored lenses and lineages still count. Its reminders are left as they are, and nobody reads them.
A run's first `set` no longer waits for all homes to keep an unknown field.

The two marked tests pass with their assertions unchanged. These others changed:

| Test | Before | Now |
| --- | --- | --- |
| `fieldsThatOnlyStandInsHaveAreKeptToo` | The `set` was taken, and erased a new constant beyond the cut | It is refused, as without a cut, and the constant stays |
| `whatWasWrittenInPlaceOfANewConstantOrUnderItStands` | The earlier run's `HOST` showed in place of the later run's null | The later run's null stands, as without a cut |
| `anOwnerThatAnEarlierRunHasClearedStaysAway` | The `set` might be refused in the cut | It must succeed |
| Two of `RechecksTest`, and `KeyCodeTest` | Reminders go; fingerprints | Notes go; deleted |

## In the simulator

`versions` runs two versions on whole nodes with real logs. 150 fresh seeds were clean. It draws the cases seldom: with notes that are saved but not loaded, 1 of 12 seeds failed.
Its first two forms caught that in 1 of 30 and 0 of 16. A lone node that is cut off cannot save a note, and so sends nothing; it takes one cut that follows another. The stories in `state` force each case, on a stand-in for the log.

## What it costs

Three real nodes in one JVM on three shared cores. Kept processes `set` a register, one write after another, of a text and of a record that holds it. The figures are writes a second, in three runs made in turn.

| | Text, not noted | Record |
| --- | --- | --- |
| One process, 100 bytes | 127, 101, 117 | 86, 112, 109 |
| One process, 500 KB | 81, 69, 54 | 50, 47, 52 |
| 1,000 processes, 100 bytes | 11,100, 13,900, 12,300 | 7,200, 7,100, 7,700 |

A cluster's first such write, which switches logs on, took 0.47 s.

**Review.** Two separate model reviews read the change, and found the changed tests as strict or gone with their mechanism. One found [S200](bugs/S200-an-unsent-removal-hides-a-noted-add.md). The other missed a test of stored lineages, which `SparedTest` now has. After that, seeds 1 to 160 of `versions`, `entity-writes` and `upgrade` were clean, and later 80 fresh ones of `versions`. Its two planted bugs were then caught in 2 of 13 and 2 of 12 seeds, each time by a tag. No random seed was seen to catch S22's lost field.

## What is left

Notes that a stopped node leaves stay until that process writes a record again. Notes that are lost with more disks than is promised leave only the plain fences.

## Review

A separate model review read the notes and the read of a head, and found no wrong answer. Each changed test asserts one exact outcome, or went with its mechanism. 30 fresh seeds each of `versions` and `notes` were clean. It ran no real nodes, and did not read the sign-in.
