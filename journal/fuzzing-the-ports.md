# Fuzzing the ports

**Problem.** `DecoderFuzzTest` fed random bytes to the codec alone. Nothing searched what lies around it: handshakes, control frames, HTTP and WebSocket frames.

`bin/verify fuzz` runs Jazzer, which mutates inputs and keeps those that reach new code. An input's first byte says how deep it enters: as a stranger's raw bytes,
after a valid handshake, or as the content of a well-formed frame. Without that, hardly any input would get past a signature or TLS.

A crash is too weak a sign of harm, since a node catches most exceptions. So a logged error counts too, and so does a warning with a stack trace, a stranger who is let
in, or a failed health check. A node must refuse bad input on purpose.

## What it found

| Input | Harm | Cure |
| --- | --- | --- |
| A peer's kill without a reason | A missing field reads as null, and the process was left neither dead nor alive | Control frames refuse a null reason |
| Any other message for the service that starts processes | It was cast without a check | It is ignored |
| A hello whose task fails after its connection has closed | A stranger could fill the log with stack traces | Nothing is logged for a closed connection |
| A chat client that closes within a fragmented message | The same | It counts as a broken connection |

`FuzzTest` replays these inputs.

## Runs on the mended code
RUNS

**Jazzer's own report of lines was wrong** (0.30.0). It gave 0 of 150 lines for `Session`, through which every health check passes. We nearly published it.
We do not know the cause. The lines above come from replaying each corpus under JaCoCo, and the command now prints only the fuzzer's count of edges.

## What it does not cover
- Most lines that were not reached are for sending, for links and monitors that the node itself has made, or need a second node.
- Messages of membership, state and names are decoded but not obeyed. Nodes trust each other, so a peer that tells well-formed lies can break those protocols.
- The chat is slow to fuzz, since each input needs a connection, and most a session and writes to disk.
