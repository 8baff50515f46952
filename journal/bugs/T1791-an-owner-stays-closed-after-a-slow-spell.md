# T1791. An owner goes on refusing after a slow spell

**Found by** reading `OwnerAdmission`, after a run of the gate's `five` on a busy host. There the owners refused nearly all posts until the run's end, 18 s after a death. That this was the cause is not proved.

**Cause.** An owner remembered its longest wait for as long as it refused something each second, and its window follows the rate that it has stored. After a slow spell that rate is low, and a few slow commits fill the window. So each refusal caused the next, although most commits were quick again.

**Fix.** The remembered wait fades by a quarter of the time in which the quickest commits stay below it. So the window doubles in 0.4 s at most, and only while some commits are quick.

**Test.** `OwnerAdmissionTest#aSlowSpellDoesNotCloseItForAsLongAsSomeCommitsAreSlow`. Without the fix, 85% were still refused from 5 to 10 s after the spell. `SlowStoreTest` passes as before.
