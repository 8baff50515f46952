# L2617. Small remainders of earlier fixes

**Found by** a model's reading of the journal.

**How it shows.** The pages in brackets say what their fixes left. None was checked again.

- Values of builds before 0.1.0 can read wrongly: a Kotlin value that was ported to a record (C729), a counter that had wrapped (S61), and the spelling of a map's key after a cut (S48).
- A client gets a needless gap when an imported membership ends, with `--keep-posts 0` or after a restore (W1040).
- An add is refused on a side with three nodes while it waits behind its own node's slow removal of that element.
- A message's time can go back if a topic in memory is lost as the clocks are set back.
- One user's hundreds of connections can use up a node's watches (W38), or put off its exit by 30 s (W39). Nothing limits the rooms that a user makes.
- A signal or a deletion that is on its way is not looked at again after its sender's removal (W2490). An edit that was given up can take effect later (W1854).
- An expired post's edit stays on the disks, and in `scan` and exports, until its notice expires (T2439).
- A node with an empty disk can join the wrong cluster (C3). A stop takes 80 s on a hung disk (D2). Folders of seven early commits stop the node (D37).
- Hundreds of busy posters overload a room as they return (L14). Healthy topics wait 4.5 s for a turn (T32).
- A watcher gets `NO_PROCESS` for the true reason (N101). A send by name takes a few seconds over its 15 (N12).

**Cause.** Each page has it.

**Why it is open.** Each must first be checked against today's code.

**Test.** None.
