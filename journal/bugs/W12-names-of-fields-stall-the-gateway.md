# W12. A stranger's names of fields stall all clients of a node

**Found by** a model review of the chat, on real nodes.

**How it showed.** A stranger with no token sent 3,500 messages with long names of fields. After that, messages of 20 bytes made bystanders' posts wait 2.5 to 6.8 s.

**Cause.** The JSON parser kept every name in one table for all clients, and copied that table on the gateway's event loop for each message with a new name.

**Fix.** It keeps no names. A message is decoded as strict UTF-8 first, so the parser no longer guesses at other encodings either.

**Test.** `InboundTest`. Both of its stories failed before.

**What failed on the way.** Nothing.

**Cost.** One more copy of each message, and a string for each name. Not measured.
