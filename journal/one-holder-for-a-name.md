# One holder for a name

A name is a lock on a majority of its group, with one lease per pair of nodes. This is what the first design got wrong, and how we knew.

## A seat cannot be swapped in one step
The design said that a group changes "one seat at a time". {a, b, e} and {c, d, f} are both majorities if f replaces e, so a step must add a
seat or drop one. The model breaks without this rule, as it does without each of the other five (`NamesModelTest`).

A holder keeps the time that its old majority promised, and claims the new seat meanwhile. That hid a second fault, which a story found:
growing from one node to two ended the holders, since the new seat waits 3 s before it grants and the old promise lasts 2.5 s. Now only a
node that is serving gets a seat.

## A majority is not enough to stay alive
On real nodes, a holder on the larger side of a cut died in one of four runs. The simulator showed how that can be: it had won three seats, two of them
across the cut, while a losing rival on the far side had the other two and could no longer give them back.

| remedy | |
| --- | --- |
| claim refused seats again within milliseconds, not every 250 ms | built; it only narrows the window |
| let the winner's claim displace a loser's grant | not built: a late one could displace a later winner |
| count a claim as won only once every answering seat has granted it | built. It waits 50 to 100 ms for a silent seat and 1.25 s for a rival's |

300 seeds that kill two of five nodes at the instant of a win failed before and pass now. The price is that a registration takes as long as its
slowest replica. A refusal that is more than 50 ms late can still leave a holder on a bare majority for a moment.

## A look-up is not a snapshot
Two seeds reported a name as vacant while it was held. In one, the holder's node denied a hold that was invalid for an instant and then saved by
a late renewal; it now says that it is unsure. In the other, a look-up took 3 s, during which the holder gained two seats that had answered
and lost one that had not. A grant outlasts its hold by 500 ms, so "vacant" is now reported only from answers that came within 400 ms.

## The model
The first had a step for every renewal and expiry, and was still growing at 7 million states. Leases that run longer are always the worse case, so
now they are renewed whenever they can be, and end only when a replica has waited them out: 3.8 million states, 11 to 19 s. Slow answers and
changes of the group are searched separately.

## Random faults did not find planted bugs
We removed four rules from the real code in turn and ran 200 seeds each. **None gave two holders.** (One gave a wrong look-up, and two seeds
showed a stopped process running, which in the one we traced was a real and unrelated bug.) A winner takes every seat and a holder dies within
2.5 s, so the faults must line up far too exactly. `LockStoriesTest` therefore plays the model's counterexamples to the real code, and gives two
holders for three of the four; the fourth, an expired lease, ends with its stream anyway and has a unit test.

## A replica's table
| 415,000 names | bytes a name, beside its text | a put |
| --- | --- | --- |
| `HashMap` (`experiments/replica-table`) | 71 | 330 to 590 ns |
| texts end to end in one array | 24 | 340 to 880 ns |

Both are under 100. But a node is a replica of five times what it holds, so the difference is 78 of the 600 bytes that a Tidewire process may
take. On a real replica it is 28 bytes at the worst size.

## Cost
| three nodes on 12 cores of a busy machine, four runs in turn | Troupe | Erlang's `global`, one caller |
| --- | --- | --- |
| registrations a second, 1,024 in flight | 125,000; 159,000; 188,000; 93,000 | 649; 717; 568; 586 |
| with one in flight | 2,300 to 2,500 | the same; with a caller on each node it is slower |

That is 159 to 331 times, so the aim of 200 was met in two runs of four. It comes from names not waiting for each other; one at a time it is about 4. A message that a named process handles and
passes on costs 124 ns against 63 for an unnamed one: its lease check reads the clock twice. A clock that another thread keeps would be cheaper,
but is stale just when it matters, on waking from a pause. Sending by a cached name adds 19 ns, for the count that lets a move lose nothing.
