# D1266. Reads of a group that is down hold up all others

**Found by** reading, in the search for windows that one peer can fill. See [the loops of the logs](../steady-logs.md).

**How it showed.** With 1,000 pages asked of a topic whose homes were dead, a page of another topic waited for seconds. The keys of openings waited in the same line, and an opening whose read then took 5 s cost its name.

**Cause.** All reads shared 256 places, and one that failed kept its place while it tried again.

**Fix.** Keys have a line of their own, and a read that has failed once moves to a third. A read of keys fails only once a try has come to nothing. Of the homes on other nodes, a read first asks the one that owes the fewest replies.

**Test.** `SteadyStoriesTest#readsOfAGroupThatIsDownHoldUpNoOthers` and `#theKeysOfOpeningsWaitForSeatsThatAreBehind`.
