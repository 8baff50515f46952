# Replacing a dead seat

**Problem.** In `thirty.json` a zone dies 90 s after a node. On thirty machines, 12% of the rooms then stayed down for good ([N460](bugs/N460-a-zone-dies-during-a-repair.md)). A dead seat was replaced like a living one: a sixth was added, and the dead one was dropped once the new home had copied all history. Until then six seats needed four votes, of which the dead one could give none. So the repair made a group more fragile than it had been, and for longer the more history there was.

**Decision.** A seat has two jobs, which end at different times. Its vote ends at once, and its place ends when its data has been copied. That is a `Vacancy`.

| View | Places, with homes first | Names count | Logs count | The next step waits for |
| --- | --- | --- | --- | --- |
| Before | `a b x │ c d` | 3 of `a b x c d` | The same | 45 s of silence |
| 1 | `a b y │ c d x` | 3 of `a b c d` | 3 of `a b y c d` | The leases of three, about 3 s |
| 2 | The same | 3 of `a b y c d` | The same | The homes' copy of everything |
| 3 | `a b y │ c d` | The same | The same | |

Any three of `a b c d` are enough at every step, as they were before it. Once `y` has the heads and view 2 is agreed, the group bears two more failures.

- **Logs swap the seat in one step.** [That is unsafe for names](moving-seats.md), but a new seat of a log votes only once it has merged from three voters, which also fences off the old roster. It is the case of a node that is replaced by an empty one and runs on, which the model already had.
- **Views 1 and 2 have one roster,** so the heir's merge is not begun anew.
- **View 2 waits only for leases,** which a report now tells apart (`SettledViews`). A report counts although its node has died since, so a zone that dies just after it holds nothing up.
- **The leaver is no voter of a merge,** since it misses all later commits. But a merge that finds too few voters waits for it, as it may have the last copy of an earlier one. So does a home that lacks a block or a fact.

## The options

| Option | Why not |
| --- | --- |
| Copy faster | The time still grows with the history, and the copy competes with a recovery |
| Drop the dead seat, and add another afterwards | A dead home may be dropped only once a spare has copied all its history. That spare is mostly in the wrong zone, so all is copied twice. This was the way for a lost zone ([N461](bugs/N461-replacing-a-zone-stops-its-groups.md)), and is deleted |
| Drop it without a copy | If the other two homes then lose their disks, the silent one has the only copy and nobody waits for it |
| Add the sixth, and take the dead seat's vote once the heads are merged | Until then the heir's own zone takes three of six, where the group could bear that zone before |
| Let the leaver stay in `Group.seats()` with a mark | Every counter of majorities would have had to know of it. With `seats()` as the voters, code that has not heard of vacancies is safe |

None of these was built, except the second.

## When it begins

Heads are not cheap: those of 570,000 rooms took up to 25 s. Begun after 63 s, the heirs could miss even the 90 s. Since a repair no longer costs any safety, it begins after 45 s. The node is still removed only after `repair-after-s`, so one that is cut off for 50 s does not exit, and gets its homes back. It begins no sooner than after 35 s, as a restart takes up to 17 s and the clients' recovery about 25.

## What is left

- If three of the five die before the heir has merged and the leases have settled, the group waits for an operator. They may have had a commit among themselves.
- A seat whose node runs, as in a drain or in balancing, still changes hands through six seats that need four votes. To take its vote first would cost a live one. A zone that has three of those six stops the group until it has been silent for 45 s, but needs no operator.
- A group replaces one dead seat at a time. After the loss of a zone, its second dead seat waits for the first one's copy.

## The checks

`log.pml` has the step as `STEP1=2`.

| Case | States | |
| --- | --- | --- |
| `vacancy`, of five seats | 551,029 | Holds |
| `vacancy-of-three`, up to the leaver's drop | 2,136,794 | Holds |
| `vacancy-and-a-disk` | 1,293,072 | Holds |
| Five seats up to the leaver's drop | 125 million | Did not finish in 12 GB, and is not among the cases |
| Five seats and two lost disks | | Ended unfinished at 12 GB, likewise |
| `leaver-asked`, `merge-from-leaver`, `leaver-excused` | | Each mistake is caught |

`ViewHistory` checks places and seats apart, and demands a settled majority for every step, as before.

About 1,100 fresh seeds were clean, before the earlier start was added: `logs`, `records`, `saved`, `shrinking`, `membership`, `names`, `stack`, `state`, `siege` and `zones`. The report counts the views with a vacancy, of which they had over 2,000. Another 200 were clean afterwards, also of `record-store`, `durable-topics`, `node`, `horizon` and `notes`.
But 150 seeds of `logs` did not catch a merge that counts the leaver, which needs a leaver that is back and a lost disk. `LostZoneStoriesTest#aLeaverThatIsBackDoesNotCountTowardsAMerge` does.

Twelve real nodes with 6,000 durable rooms lost one node, and a zone 64 s later. Nothing was lost or missed, no post failed, and all clients were live 5.4 s after the zone. Thirty nodes on 16 cores were overloaded before any fault, and showed nothing. **How long the heirs take to merge at the density of `thirty.json` was not measured.** So that they do not wait, the seats that vote already merge only four shards at a time during a vacancy; that gain was not measured either.

Six real nodes with posts of 200 KB lost a zone while an heir was still copying. Every confirmed write was read from the three that were left. In two more runs the power was cut during the copy, and the cluster waited for the leaver until `down`. There 14 and 3 of 60 histories were not read in time, by 24 readers on two cores; the three were whole when read alone, and the 14 were not tried again.
