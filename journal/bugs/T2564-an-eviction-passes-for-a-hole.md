# T2564. History skips its newest messages, and says `lost`

**Found by** a model's reading of the topics, and its test on real nodes, at `ae0fa7da`.

**How it showed.** With no fault, 10 of 109,000 pages of a durable topic ended 1,001 messages before the head, while another topic filled `retention-mb`.

**Cause.** The owner measured what it had in memory, and then read it. Another topic evicted in between, and the empty slice passed for a hole. By reading, an edit could get `GONE` in the same way.

**Fix.** `TopicLog.readAfter` measures again, which moves its floor, and so the read goes to the disks.

**Test.** `TopicLogTest#aSliceIsEmptyOnlyAtTheHeadAlthoughAnotherLogEvicts`.
