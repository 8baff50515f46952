# S2063. After the loss of a zone, presence is minutes late

**Found by** the queues of a run on thirty machines.

**How it showed.** Each survivor had up to 370,000 sessions without presence, and wrote 1,300 a second. The protocol says that a session may count 20 s late.

**Cause.** Beside any other write only 512 entries were on their way, and on busy survivors an answer took 400 ms. The stores were not the limit: they used under a tenth of a core.

**Fix.** Whatever is on its way, 1,536 entries may start in each 200 ms, up to 4,096 in all.

**Test.** `CrowdedWritesTest#norDoOtherWritesHoldItUpWhereAnswersAreSlow`. Before, it wrote only 6,035 of its 12,000 entries in 3 s.

**Cost.** Other writes may stand behind eight times as much presence where answers are slow. By count a survivor's 350,000 new sessions still take about 50 s, after up to 20 s of giving way.
