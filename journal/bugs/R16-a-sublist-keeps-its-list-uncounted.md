# R16. A `subList` in a message keeps its whole list, uncounted

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

## How it showed
Messages with the last 10 of 1,000 numbers ran a heap of 256 MiB out of memory, before the mailbox reached its high mark.

## Cause
The JDK's view of an immutable list was admitted, and weighed by what it shows.

## Fix
A message with such a view is refused in its sender, with the hint to use `List.copyOf`. The JDK gives no way to weigh the list behind it. The codec still encodes one, since that makes a copy.

## Test
`UncountedMailTest#shortViewsOfLongLists`, whose sender now copies a list that is refused; `MessagesTest#refusesAViewOfAListThatItCannotWeigh`.

## What failed on the way
Nothing.

## Cost
Code that sent a `subList` now gets an `InvalidMessageException`.

**Review.** By reading only. The list behind a view cannot be reached without opening `java.util`, and a message cannot be rebuilt around a copy. So the first form of the test, which expects the send to succeed, cannot pass with any true weight.
The refusal is loud and loses nothing. We found no code of the project that sends a `subList`.
