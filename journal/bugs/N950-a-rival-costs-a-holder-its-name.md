# N950. A rival that is cut off costs a holder its registered name

**Found by** CI, in one run of `RaceDrillTest`.

**How it showed.** A node came back from a pause, and then two of five were cut off. A holder on the majority's side died with `NAME_LOST`.

**Cause.** Each `register` claimed all seats at once, even of a name that was held. A node that comes back has lost its grants, so a rival often got its seat before the holder had claimed it again. The rival gives the seat back at once, unless a cut comes between. Then the seat stays taken for 3 s, and the holder's other leases end after 2.5 s. A log of claims on two cores showed three holders refused in that way as the cut began. It also showed a claim that won 50 ms after its majority, before a slow seat had told of a rival.

**Fix.** A registered name is looked up before each claim, so nobody claims one that is held. Its claim waits for every seat that still answers, until its time is nearly up. A first fix waited 1.25 s, and on two cores a claim then won just after the cut, without the rival's seat. Entities keep the short wait, since their starts are on the way of sign-ins, and one that loses its name is started again.

**Test.** `RivalsOfAHolderTest`. The drill also failed when the paused node happened to hold nothing, so it waits for a holder there first.

**Cost.** A registration of a free name takes up to two more round trips, up to a second just after a replica has died, and 3 s if a rival has died in its claim.
