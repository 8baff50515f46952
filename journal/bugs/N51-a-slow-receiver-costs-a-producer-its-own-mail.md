# N51. A kept process whose last sends wait for a slow receiver loses its own mail

**Found by** a model review of the fix of N47, on real nodes. That model review also wrote the cure and its test.

**How it showed.** A consumer's node had half of its budget in use. A kept producer sent it 280 rows, and was passivated or moved. The ten notes that were then sent to the producer were dropped after 40 s, with a signal, and a call failed. There was no fault.

**Cause.** Since N47 the rows are not fetched into a node that is half full, so the successor waits until they fit. `Vigil` ended the reprieves of those who wait for it at the stop timeout, although nothing was stuck.

**Fix.** The reprieves go on for as long as the last sends wait for a slow receiver.

**Test.** Both cases of `SlowConsumerTest#norIsItsOwnMailLostIfTheyWaitForLong` failed without the fix. On real nodes all notes and rows were then handled. Another model review found no endless wait, but [a cycle](N54-a-consumer-that-calls-back-waits-in-a-cycle.md) that is older than this fix.

**What failed on the way.** Nothing.

**Cost.** That wait has no bound in time of its own: it lasts as long as the receiver takes. The calls of the story were answered after 52 s. The README lists the time down under N11.
