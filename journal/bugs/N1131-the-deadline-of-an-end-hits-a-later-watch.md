# N1131. The deadline of an end hits a later watch

**Found by** a model's reading of the code for [N1130](N1130-the-judge-does-not-see-a-kill-as-an-end.md), and shown in the simulator.

**How it showed.** A process ended with a look-up open, and its watchers got the true reason. A monitor or call that was made between 4 and 5 s after the end got `NO_CONNECTION` in place of `NO_PROCESS`, on a sound link.

**Cause.** The timer of [N412](N412-a-cut-after-last-sends-makes-a-signal-late.md) ran although the true signal had come, and fired whatever watched that process just then.

**Fix.** The true signal calls the stand-in off.

**Test.** `OrderStoriesTest#theDeadlineOfAnEndThatWasToldFiresNoLaterWatch` failed without the fix.

**Cost.** One look into a set for each remote signal.
