# Completing half-done removals

**The problem.** A remove names the rows that it finds. If an earlier write with an unknown outcome has taken a row away on the one or two
disks in reach, the remove finds nothing, names nothing and is acknowledged. Those disks are lost, and the third home brings the element back.
We knew this from reasoning only. Written as stories (`HalfDoneRemovalsTest`), it failed in ten ways: the first write can be a remove, a wider
or a narrower one, a `set`, an increment or a repeated add, and the witness can have restarted, or know of the removal by repair alone.

## Options
Only the last was built; the others fell on paper.

| | |
| --- | --- |
| Take care only when a home does not answer | Not enough. All three can answer, two with the removal and one that never saw the row, while a hint still has it |
| The second remove carries all of its witnesses' removed dots | This was the plan. **It loses data**: the dots include those that an unknown `set` or increment replaced *elsewhere in the shard*, and would travel without the new row. They also grow with the live rows |
| Replicas remember removed rows in memory | Lost at a restart, and a replica that learns by repair may never have had the row |
| A tombstone with the witnesses' causal context | As large as the number of writers, and there is no moment at which it may go |
| Remove in two rounds: announce on three disks, then hide | A second sync for every removal |
| **A trace** | The delta that removes rows also adds one that says which dots, within which scope |

A trace is an ordinary row under a reserved key, so the log, hints and repair carry it with no new code, and repair already sends rows ahead of
removals. Whoever has a removal therefore has its trace. A later removal is shown the traces above and within its scope, and sends them and their
dots along with its own. Nothing is waited for, and no round is added.

The writer erases a trace once its delta is acknowledged: with its next removal in the shard, or after 1 s. So traces do not pile up while a
home is away. If the writer has died or given up, the first home asks all three whether the dots are removed, and erases it then.

Two details changed on the way. A trace that simply took over the dots of those before it would grow for ever on a register that two nodes keep
setting, so it names only its own. And traces share their writer's id, since ids are what [grows](repairing-replicas.md) with each deploy.

## The price
We had wanted none in the calm, and **missed that**. Adds and presence are untouched, but the other writes do more work. Three real nodes shared four cores, and one
wrote; each figure is the range of four rounds, in two runs that alternated with the old code's.

| | thousands a second, 64 in flight: before | after | ms, one at a time: before | after |
| --- | --- | --- | --- | --- |
| add (same code, so this is the noise) | 35-48 | 30-45 | 0.96-1.09 | 0.83-1.12 |
| remove | 19-28 | 16-22 | 1.30-1.57 | 1.31-1.64 |
| `set` | 19-26 | 16-20 | 1.33-1.59 | 1.35-1.78 |
| increment | 19-25 | 17-19 | 1.31-1.54 | 1.37-1.75 |

By the means that is 14 to 18% fewer, against 6% for adds. A profile shows no one place: looking for traces takes 2%, and the rest is storing and erasing a row more.

Ten million adds and removes left the disk under 16 MB and the heap at 22 MB. At first the heap crept from 23 to 25 MB, until the bitmaps of dots were
trimmed. After a silent death the slowest write took 187 ms twice, and the old code's 176. A first run **failed with 295 ms**, while seven nodes of
another test starved the same cores.

## Can the simulator find it?
Not as it was. In `siege` we added a blow that strands a home, first alone and then with all but the other homes, and a load in which one node after
another erases a settled value. The old code passed 400 seeds of that, and failed only 2 of 150 with longer cuts, at least one by another bug (below). The second node came at
once, while it could still see the row on the other homes. With 6 s between them, **the old code fails 9 of 132 seeds** by this bug.
The new code passed those, and 1,200 fresh seeds of `siege`, `state` and `stack`; and 550 more after the fixes below.

## Four more, found by reading
Each has a story.

- **A `track` with an unknown outcome could remove a living process.** The removal of its old entry was sent until it was acknowledged, but
  not the new entry. Now the old one stays until the new one is acknowledged. The simulator had checked only processes whose last `track`
  was acknowledged; checking the others, it catches the old code in 1 of those 132 seeds.
- **An increment with no home in reach undid a reset**, however old: 1,000, reset, a cut and five increments gave 1,005. A node's row holds its
  total, and only a home could have said that it was gone. Now such an increment starts a new share, one for as long as nobody comes or goes.
- **A read of a large map could miss an entry** that was set between two slices: the slice ended at the entry's row, and the row that replaced it
  sorted just before. Slices now end between places.
- **A register's old value came back with no disk lost.** A sets it, is cut off from the homes and sets it again; B replaces that; after the heal
  the first value is there too, since the row that would have displaced it is gone. We first meant to list this as a limit, but `set` promises to
  replace its own node's values. A node now remembers its dots in 100,000 registers and names them. For one that it may have forgotten, it must
  see all its own writes, as for a remove.
