# S2063. After the loss of a zone, presence is minutes late

**Found by** the queues of a run on thirty machines.

**How it showed.** Each survivor had up to 370,000 sessions without presence, and wrote 1,300 a second. The protocol says that a session may count 20 s late.

**Cause.** Beside any other write only 512 entries were on their way, and on busy survivors an answer took 400 ms. The stores were not the limit: they used under a tenth of a core.

**Fix.** Whatever is on its way, 1,024 entries may start in each 200 ms, up to the ordinary window of 2,048.

**Test.** `CrowdedWritesTest#norDoOtherWritesHoldItUpWhereAnswersAreSlow`. Of 12,000 entries 10,927 are written within its 3 s, and 6,035 were before.

**Cost.** Other writes may stand behind four times as much presence where answers are slow. By count a survivor's 140,000 new sessions still take about 30 s, after up to 20 s of giving way.
