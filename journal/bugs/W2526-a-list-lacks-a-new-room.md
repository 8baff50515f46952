# W2526. A list of conversations lacks a new room

**Found by** a model's checker of the chat's histories, and its tests of the clients, on real nodes.

**How it showed.** The API added a member to a room and posted there, and both were confirmed. The member then asked for `conversations`, and the room was missing. Its node had been paused for 70 ms or more.

**Cause.** The list was made from the session's copy of the user's record. A lease covers only the ends of stays, so a copy may lack a join that is done.

**Fix.** A list is made from a read of the record that began after the request. A second read after the page shows that no removal came between, so the session's copy plays no part.

**Cost.** Two reads of a record for each list, beside those of its rooms.

**Test.** `ConversationsTest#aListHasARoomThatItsSessionHasYetToHearOf`.
