# N49. Last sends that were given up are delivered behind those of the successor

**Found by** a model review of the fix of [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md), once, on real nodes under cuts. The cause was found by reading.

**How it showed.** A kept process sent three rows, was passivated, and lost its name in a cut. The receiver handled the rows of a successor on another node, and then the three old ones. It had never been down for 2 s.

**Cause.** `LastSends` stops waiting for a receiver that has been down for 2 s, and such messages are delivered even if the name is lost. But two short gaps that were 2 s apart counted as one long one. And it went on asking after the sends had been given up, so a late answer brought them back.

**Fix.** The 2 s begin anew whenever the receiver may be running. Nothing is asked or changed once the wait is over.

**Test.** `LastSendsTest#butNotAfterTwoShortGapsThatAreTwoSecondsApart` and `#aGoodbyeThatHasBeenGivenUpIsNotDeliveredAfterAll`, which both failed without the fix. One more run of the review's story, with other random cuts, had two reorderings. Their receiver was down for 5.5 s, which is what is left of N44.

**What failed on the way.** Nothing.

**Cost.** Such messages are now dropped and counted, like all that wait when their sender's name is lost.
