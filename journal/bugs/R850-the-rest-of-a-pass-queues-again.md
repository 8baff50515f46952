# R850. On a busy node, a fan-out waits out the queue again and again

**Found by** the trace of [W708](W708-a-signal-comes-after-more-than-five-seconds.md).

**How it showed.** A post reached a session 4.1 s after its node had it, while timers there were 1.7 s late. Three sessions got one message about a second apart.

**Cause.** One task gives up to 32 idle receivers their turns. When its worker seems slow, the watchdog takes the rest away for other workers, and put it at the back of the arrivals. A worker that is short of a core often seems slow. The receivers are claimed meanwhile, so their signals and timers waited too.

**Fix.** The rest goes to the front, since it has had its wait.

**Test.** `SlowTasksTest#theRestOfATaskWhosePartIsSlowGoesBeforeLaterArrivals`.

**Cost.** A worker looks at one more queue, which is nearly always empty. Not measured.
