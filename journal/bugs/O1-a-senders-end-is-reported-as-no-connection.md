# O1. With no fault, a sender's end is reported as `NO_CONNECTION`

**Found by** the outside checker, at `fd9fed19`.

This is [N2](N2-a-normal-end-is-reported-as-no-connection.md), found from outside: it was enough that the receiver spent over 1 s in `onStop`. The cause, the fix and the cost are there. Its own test is `TrueReasonOfASenderTest`.
