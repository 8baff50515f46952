# N2560. `stopAndReply` confirms the end of an entity that has crashed

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** `onStop` saved and threw. The caller got its reply, the save was dropped, and the entity ran again unasked.

**Cause and fix.** A crash is no end for good, so the reply went at once, as a plain process's does. A crash now discards an entity's reply, and the call fails with that crash. A plain process still replies, as in OTP.

**Test.** `TrueEndsTest#anEntityThatCrashesInItsStopHookConfirmsNothing`.
