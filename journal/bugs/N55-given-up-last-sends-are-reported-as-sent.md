# N55. A watcher gets the true reason although its messages were given up

**Found by** reading, and then shown in the simulator.

**How it showed.** A kept producer sent 100 rows by name to a slow consumer that watched it, and ended. A cut then cost it its name, so the rows that still waited were dropped. The consumer missed most of them, and was told `NORMAL`, as if it had got them all.

**Cause.** When last sends were given up, `DeathSignals` told the watching nodes that none was waiting any more. They took that for delivery, and fired the signals that they held back with the true reason.

**Fix.** The watching nodes hear of the end only 5 s later. By then each signal that they held back has had its deadline, and has fired with `NO_CONNECTION`. So it is already when a closing node drops such sends. Other watchers get the true reason at once, as before.

**Test.** `GivenUpLastSendsTest`, with the consumer on the producer's node and on another. Both cases failed without the fix.

**What failed on the way.** Nothing. By reading, a watcher can still get the true reason if the sends are given up in the moment between the death and the task that signals it.

**Cost.** Such a watcher is told 4 s after the death, and not at the drop. The wire is unchanged.
