# W24. A text that is not UTF-8 does not end the connection

**Found by** a model review of the chat, on real nodes.

**How it showed.** A text frame with invalid UTF-8 got an `error`. RFC 6455 demands a close, and the protocol promises 1002 for a frame that breaks it. That model review also saw UTF-16 accepted, which [W12](W12-names-of-fields-stall-the-gateway.md)'s fix has ended.

**Cause.** Only the parser of JSON looked at the bytes.

**Fix.** The connection checks each whole message, and closes with `bad_frame`.

**Test.** `UnicodeTest#aTextThatIsNotUtf8EndsTheConnection` failed before.

**What failed on the way.** Nothing.

**Cost.** One more pass over each message. Speed was not measured.
