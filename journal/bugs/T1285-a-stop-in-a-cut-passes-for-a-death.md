# T1285. The fault run takes a subscriber's own stop in a cut for a death

**Found by** `bin/verify faults --nodes 5 --seed 1280301 --seconds 90`, 14 times.

**Cause.** The check was wrong. A subscriber on the smaller side of a cut stopped while its message to its forwarder waited for the name. Such an end used to be `NORMAL`, and is now `SENDS_DROPPED`.

**Fix.** The check accepts that reason from the subscribers that send by name. It stands only for `NORMAL`, so no end is accepted that was not before. The same history then passed.

**Test.** `TopicJudgementTest#onlyASubscriberThatSendsByNameMayStopWithItsSendsDropped`.

**Cost.** None.
