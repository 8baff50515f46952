# W1891. `recover` confirms nodes that the operator never saw

**Found by** reading. For up to ten minutes after the question, `recover` confirmed every node that became unconfirmed, and gave up the disk that it had replaced. That node's former machine may only have been cut off.

**Fix.** The question names the starts that are unconfirmed or not admitted yet. Only those very starts are confirmed, and only their former disks are added to those given up. If another becomes unconfirmed, the command stops with status 3, also with `--yes`.

**Test.** `RecoverConsentTest`, against a scripted node.
