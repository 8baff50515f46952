# N116. A sender misses the end of each try, beside one that is in a hurry

**Found by** a separate model review, before [tries](../addressing.md) were released.

**How it showed.** With no fault, a sender waited 2.6 s for a process that was moving, where one second is promised.

**Cause.** A finishing peer was let in again and again, so a recall was nearly always open. A try that is called off with a recall open was repeated as soon as that was answered, as for a slow node. A sender that was just asking again missed the milliseconds in between.

**Fix.** Only a try that has let nobody in is repeated at once. Any other waits until the process has caught up.

**Test.** `BystanderOfAHurryTest`.
