# W6. One client can make an idle node refuse everybody's joins and leaves

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A client asked for a replay, read none of it, posted and hung up. Another user's joins were then refused as `overloaded`, and one late post every 400 ms kept that going.

**Cause.** The node's `LoadShedder` was given the age of posts that had waited for their own client. Once it was shedding, any late request renewed that.

**Fix.** A post's age counts from when its client last held the session up, for 1 ms or more. And a `LoadShedder` stops once fewer than one request in ten has been late for half a second,
so a client that finds another way to slow its session must also outnumber the others.

**Test.** `OwnLatenessTest`, and `LoadShedderTest#oneLateRequestNowAndThenDoesNotKeepItShedding`.

**What failed on the way.** Nothing.

**Cost.** Two readings of the clock for each replayed event, and a shared count for each request while a node is shedding. An overload of less than a tenth is now shed in spells, with a queue of up to about 50 ms between them by reckoning. Not measured.

**Review.** By reading only. Joins and leaves do not count as requests that are on time, so on a node where nobody else posts, a client that found another way to be late could still keep it shedding. None was found.
