# S242. A deposed holder of an empty log goes on after a sweep

**Found by** seeds 53, 85 and 88 of the simulator's `logs`, before any release had [sweeps](../blocks-and-pages.md#dropping-heads). That scenario had not been run after they were added.

**How it showed.** A holder whose ballot a sweep had overtaken took a new one, and went on if the log was still empty. It did so also if the empty head was a successor's. No saved value was lost, and real nodes check their lease first.

**Fix.** It goes on only over its own head, or over a sweep's while its lease shows that nobody came between. In `logs` nobody has a lease; `saved` runs that path.

**Test.** Those seeds, with their checks unchanged.
