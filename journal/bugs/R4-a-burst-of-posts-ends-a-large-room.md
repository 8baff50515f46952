# R4. A burst of posts to a large room kills most of its healthy members

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

## How it showed
Of 80,000 members who were sent 300 shared posts of 8 KB, about 68,000 died of `MAILBOX_OVERFLOW`.

## Cause
To bound its work, a census of many mailboxes looked at 32 letters from each end of each, and counted the others in full. And after 131,072 distinct parts it stopped looking for light ones.

## Fix
Since a census goes [in slices](R3-a-census-of-mailboxes-stops-the-network.md), it can look at every letter. That covers a loop of `send` and wrapped messages too, which a mark on the letters of a fan-out would not.
`SeenParts` now forgets the parts that it has not met for longest, grows with the budget, and goes on looking at all of 256 bytes or more.

## Test
`BurstOfBroadcastsTest#largePostsToALargeRoomEndNoMember`; `BudgetedMailTest#smallSharedPartsStillCountOnceAfterVeryManyOthers`.

## What failed on the way
Nothing.

## What is left
A shared part counts again if the census meets more than one other heavy part for each KiB of the budget (at least 131,072, at most a million) before it meets that part again.

## Cost
A census of many long mailboxes takes more CPU than before, and its table can take some tens of megabytes on a large heap. Speed was not measured.

**Review.** By reading only, and nothing was found.
