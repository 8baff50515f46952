# N74. A move or passivation loses messages sent by a name that the kept process has registered

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A kept process registered a second name, and 1,000 messages were sent by that through one `moveTo`. Up to 6 were neither handled nor came back in `onUndelivered`, and the monitor said `Kept.MOVED`, which means that all was handled.

**Cause.** Only the senders by the kept name were recalled. The others went on sending behind the request to stop.

**Fix.** The recall covers every name of the process, and a registered name takes messages only while the kept one does. Its senders wait on the holder's node (`Aliases`). They call a passivation off, and are let in when the work gets no further or a reply is behind them. Their messages are kept for up to 35 s meanwhile.

**Test.** `AliasesTest`. Its cases of a move and of an `onIdle` that stops failed without the fix. The others guard against harm from the waiting.

**What failed on the way.** Nothing.

**Cost.** A registered name still ends with its process. So messages that are waiting then are dropped, with the usual signals, and do not go to a successor that has yet to register it. Senders by such a name now wait during a move and an `onIdle`, and a monitor that is made then can run out of its 4 s. A reply that is queued behind a message for any registered name costs one more look-up.

**Review.** A model review ran three real nodes, with the code before the fix as a control. Of 4,500 messages through ten moves none was lost unsignalled, against 35. None was lost or out of order through an `onIdle` every few milliseconds, also mixed with sends by pid and by the kept name. Messages outwaited a handler and an `onIdle` of 12 s, also those of senders that had ended, and a holder that was blocked in a call got its answer in the usual time. The answer to a behaviour's blocking call is not ordered behind a send by name, and [is not promised to be](../../docs/names.md). A holder that was blocked in `receive` missed its message: that was [N87](N87-a-receive-misses-a-message-by-a-registered-name.md). The cost to monitors is real: one made during an `onIdle` of 12 s fired `NO_CONNECTION`, and before the fix it did not ([N88](N88-a-monitor-runs-out-during-a-long-onidle.md)).
