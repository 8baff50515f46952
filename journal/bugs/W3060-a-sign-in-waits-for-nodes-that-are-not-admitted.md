# W3060. A sign-in waits in silence beside nodes that are not admitted

**Found by** the chat's checker, with the seeds 611842 and 618344.

**How it showed.** Three or four nodes of five were killed, and started again at once. Sign-ins on the others had neither an answer nor a close for 11 to 13 s.

**Cause.** After 6 s a session sends its client away if its node does not reach most seats of the user's record. It counted them by name. A node that has restarted is in reach after 3 s, but serves nothing until it is admitted, which took 7.5 s more.

**Fix.** Only the starts that the view holds count (`Reachability.servingFor`).

**Test.** `CutOffNodeTest#soDoesOneThatReachesOnlyANodeThatIsNotAdmitted`.

**Cost.** Such a client connects once more.

**The checker.** Its rule `close` allowed that close only in a cut, so no answer could pass while most nodes were down for 10 s. It now also allows it, at the same 6 to 8.5 s, while three are down. It has learnt three more causes that the manual gives: an interrupted client is closed after 30 s on such a node, a starved node leaves clients to others (618344), and a node rests whose link has been cut twice in 15 s (730519). `falsify.py` has six lies for their bounds.
