# S490. An excerpt counts an element twice

**Found by** a separate model's check of the chat on real nodes. It was in no release.

**How it showed.** 11 of 928 lists of members had a `total` above the number of members, and two of those were called complete.

**Cause.** [The count](../cheaper-joins-and-sign-ins.md) went by the places of rows. A repeated add moves the element's earlier row to a place of its own, until that is removed.

**Fix.** It goes by the element within which a row lies, and each slice goes on after its last element.

**Test.** `AgreedReadTest#anElementThatIsBeingAddedAgainCountsOnce`.
