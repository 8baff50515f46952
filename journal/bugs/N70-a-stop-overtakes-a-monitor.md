# N70. A stop overtakes an earlier monitor, which then starts the process again and never fires

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A caller monitored a kept process's name, stopped the process and waited for the monitor. The stop was confirmed, but the process ran afterwards and the wait never ended: in 79 of 80 tries if it had not been running, and in 47 of 80 if it had just been moved. A cancelled monitor started it too.

**Cause.** The fix of [N60](N60-a-stop-overtakes-its-callers-message.md) made a stop wait only for the messages in its caller's own order. A monitor waited in the lobby outside that, and so did a message from a callback that is neither a process nor an application's thread. The search for a monitor also goes on for 6 s after that has expired.

**Fix.** `EarlierUses`. If the name's lobby has a monitor, or a search for which nothing waits any more, the stop puts a marker behind it, and begins once that has left. A stop from such a callback waits for the messages of all such callbacks.

**Test.** `MonitorThenStopTest`, each of whose five tests failed without the fix. In the review's run on real nodes, none of 1,320 processes now runs after its stop, and every monitor fires.

**What failed on the way.** Nothing.

**Cost.** Such a stop takes longer by that search, whoever on its node made the monitor. In a cut it fails after 20 s and not 10. A process that was down is started for the monitor, and then stopped. A stop does not wait for an open `start()` or `reach()`: those have results, for which their caller can wait.

**Review.** The first review's run was repeated on real nodes, with the fixes of N71 and N80. All 1,320 stops were confirmed, no process ran afterwards, and every monitor fired.

Since [N75](N75-an-unwanted-search-restarts-a-stopped-process.md), a search that nobody wants starts nothing, and the marker alone does not keep one going.
