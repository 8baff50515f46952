# The fifth testers

A fifth group of testers took the core, the chat and the operator's tools at `1c540c1c`, by [the same rules](trying-to-break-the-system.md). Meanwhile the cures that were left to try were tried. Each bug has [a page](bugs/README.md).

| Who | Finds | The worst |
| --- | --- | --- |
| The core | N70 to N77 | With no fault, a drain lost a process's last message and reported success (N72) |
| The chat | W45 | A client that had stopped reading held up its user's other clients for 30 s |
| The operator's tools | D49, by reading. That tester had only 20 minutes, and 2 cores for each run | `down` gave up an earlier start without saying so |
| The leads | N65, N66, W44 | A burst of messages that had waited ended a slow stream (N65) |
| Testers of the fixes | @@FINDS | S25's cure removed an acknowledged add (S49) |

**Seven of the core's eight finds needed no fault, and the outside checker caught none of them.** So expect more, above all where names, moves and the order of sends meet.
That tester also showed five known bugs on real nodes, once each with a control: N44, N11, S25, N2 and D5.

## What the fixes broke
@@BROKE

## The runs
People who had written none of the code ran these. Other work ran on the machine's other cores.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `1c540c1c` | The outside checker: light; planned; default | 16101, 16103, 16105, 16106; 16102, 16107; 16104 | Passed |
| | The chat's checker | 15202 | **Failed** `close` again |
| | A copy with that rule mended, and other loads and faults | 16201, 16203, 16204, 16205, 16208, 16209 | Passed |
| | | 16206; 16207 | **Failed** `from-join`; `close` |
| | The testers' own checkers | 16151, 16152, 16161, 16163, 16202 | Passed |
| | | 16162 | No verdict: its load overflowed its own mailboxes |
| | | 16164 | **Failed**: 630 of 187,721 messages were lost, which led to N72 |
@@RUNS

The chat's checker allows a close only by a node that is down. [The protocol](../docs/protocol.md) promises 1013 after 6 to 8 s to a sign-in on a node that is cut off from half of the cluster. All 12 closes of 15202 and all four of 16207 were such, after 6.00 to 6.04 s.
In 16206 a client was cut off while another device left and joined again. It got each post once and in order, with `left` among them, and the rule wanted it to begin again at the join.

@@SIM

The [workloads](../docs/performance.md#the-fifth-testers-fixes) have their own table.

## Tests that were changed
Someone else read each, and found it as strict as before.
- `LastSendsOfAClosingNodeTest` had a race in its set-up, which could overflow the consumer before the close.
- The stand-ins for a user in `AudienceTest` and `CongestedForwardingTest` pass on the answers to marks.
- `UnconfirmedLeaveTest` and `WithheldRoomTest` can use a client that brings `left`.

## Leads that nobody has followed
- The benchmark's client takes a withheld room for one that it has left, and brings no `left`. Its audit can so report a `left` that was never sent.
- On the side of two in a cut of five, watchers were told until the heal that 4 of 16 users who had gone were online.
- `watch`, `unwatch` and `sign_in` get no answer with their `id`.
- Calls to kept processes failed with `SHUTDOWN` during planned stops. The callers ran on the stopping nodes too, and it was not traced.
- `stop()` just after `moveTo` often returned false, and `unregister` overtook its caller's earlier send. No promise is known to forbid either.
- By reading: many rooms that block in hooks could use up the minute of a SIGTERM; an increment on an open share skips the check of its key's type.
