# W15. A slow client's replay holds up its live rooms

**Found by** a tester of the chat, on real nodes.

**How it showed.** A client on 1 Mbit/s came back 4 MB behind in eight rooms. When the node of another of its rooms was killed, the `gap` came after 34 s.

**Cause.** A session went through each page at its client's pace, and had up to eight pages of 512 KiB in its mailbox, ahead of all other news.

**Fix.** A reader spends 0.2 s on a page at most, and puts the rest behind its other mail. At first it fetched the rest again, which lost posts ([T22](T22-a-slow-reader-loses-the-rest-of-its-page.md)).

**Test.** `SlowReplayTest` failed before.

**What is left.** **Partly fixed.** In the tester's story the `gap` now comes after 6.7 to 7.6 s, where 5 are promised. The client had read 830 to 950 KB meanwhile.
We have not traced where those waited. There is no test of this rest.

**What failed on the way.** To pass over the pages that were already on their way when a reader turned slow gave 7.3 s, so it was taken out again.

**Cost.** A reader looks at the clock for each replayed message. Speed was not measured.
A single post that the client takes long to read still holds up all behind it.
