# Resetting counters

**The problem.** With no fault at all, and one node adding 1 every 10 ms, 21 of 100 acknowledged resets left the counter's whole past in place.
A node's *share* of a counter is one row with its running total. A reset removed that row, and the node's next row, already on its way, brought the
total back. The documents allowed it ("may keep all of its share"), and no scenario of the simulator ever made a reset.

What we want is an *observed-reset* counter: a reset undoes the increments that it has seen, and only those.

## Options
Only the last was built; the others fell on paper.

| | |
| --- | --- |
| A row for each increment | Exact and simple, but a counter then grows for ever |
| The same, and the writer folds its old rows into one | A fold that races with a reset brings the past back. To fold safely needs all three homes, so the rows grow for as long as one is away |
| The writer starts a fresh share when it hears of a reset (Baquero et al., "The problem with embedded CRDT counters and a solution") | This is what we had. It never hears in time of a reset that races with it, or one beyond a cut |
| Per-writer counts of resets and increments, with no tombstone (Weidner and Almeida, "An oblivious observed-reset embeddable replicated counter") | Needs causal, exactly-once delivery. Our facts come in any order, and more than once |
| The reset adds the negative of what it saw | Two concurrent resets subtract twice |
| **A baseline** | The reset also stores the total that it saw in each share. A reader gets the share's newest total less its highest baseline |

With a bounded number of rows, something like a baseline cannot be avoided: a writer beyond a cut may add a million times, and after the heal somebody
must know how much of its total the other side had seen.

## What took thought
- **A baseline must not make anything exist.** As an ordinary row it would keep a removed entry in its map's `keys`, and a deleted key at its old type.
  So baselines lie under a reserved key, and the replica subtracts them before it answers a read or feeds a subscriber.
- **When may it go?** Only when the share can get no later row, and only its writer knows that. A home that gets a baseline asks the writer to close the share.
  The writer answers with the dots that it has used since, and the home removes the baseline once it has seen them all and has no row of the share.
  We first meant the resetter to ask, but with one link cut it would never reach the writer, and each reset would leave a row.
- **A writer that has restarted cannot answer**, and a later row may still lie on a disk beyond a cut. That baseline stays. It takes the place of the share's row, so a
  counter never has more rows than it would have had without the reset, but a deleted counter can now leave one hidden row for each such start.
  Retiring old writers' ids would free these too.
- **A half-done reset** is [completed](completing-half-done-removals.md) by the next one, from its trace. The trace must carry the baselines, or the removal would outlive them.

An increment no longer asks the homes whether it has been reset, so it takes one round trip instead of two. Only a share's first still asks, to check the key's type.

`TypesTest`'s reference model still described the old counter, in which a writer's next increment brought its whole share back. It then disagreed with the
store whenever a reset raced with such an increment beyond a cut. The model now has one entry for each increment, which is the definition above.
