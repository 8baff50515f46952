# N53. A leave beside a stop keeps an unused process down for over 5 s

**Found by** the outside checker on real nodes, once: seed 8508 with only planned events, at `9013eff4`.

**How it showed.** One of six nodes began to leave, and another got SIGTERM 50 ms later, amid TCP resets. A kept process that nobody used stopped on the first, and started elsewhere 5.33 s later. Nothing was lost, and the cores were not saturated.

**Cause.** Not proven. By its timing, the leave changed the name's seats while it had no holder, so that its heir found it only partly remembered. `Ward.consultLedger` then waits until 4 s after the other node was missed, and a warden's round adds up to 1 s.

**Fix.** None was tried.

**Test.** None yet. In the simulator 200 such processes all ran again in time, with eight delays from 0 to 1 s between the leave and the stop, and no resets.
