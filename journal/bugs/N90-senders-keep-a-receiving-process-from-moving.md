# N90. Senders by a registered name keep a process that receives from moving

**Found by** a model review of the fix of [N87](N87-a-receive-misses-a-message-by-a-registered-name.md), which caused it, on three real nodes with no fault.

**How it showed.** A kept process waited in a short `receive` for each request, and several callers kept calling it by its registered name. Six moves of six took the whole stop timeout, and `moveTo` failed. They had taken under 2 s. No message was lost unsignalled.

**Cause.** Each admission of waiting senders brought more receives, and each of those another admission.

**Fix.** The pause between such admissions doubles (`Shutdown.takeTurnForMail`), until the process works off its mailbox in one.

**Test.** `AliasesTest#sendersThatKeepItInAReceiveDoNotHoldUpItsMove`, which failed without the fix. On real nodes all 30 moves then succeeded, and N87's case still passed. One separate model review has read the fix, and nobody has attacked it.

**What failed on the way.** Nothing.

**Cost.** With four callers and receives of 500 ms, a move took 6 to 7 s. Repeated receives in one move wait longer each time.
