# N1080. A few of a crowd of ended entities still run again

**Found by** a model's rerun of the case for [N751](N751-ended-entities-run-again.md), on a starved machine.

**How it showed.** Of 60,000 entities that called `self.stop()` together, four ran again, with no fault.

**Cause.** Reading found two ways, and a scripted ledger shows each. Which one those four took is not known.
- Only the audit asked who owes a removal, and perhaps while the last holder was still on its first try. Whoever then won the name believed the start. So did one who won it for a resource, with no audit at all.
- A start was read from one home, which may lack an acknowledged removal.

**Fix.** In a calm cluster, whoever wins a name that no majority remembers checks the start that it finds (`ForgottenStarts`). It asks every node whether it owes a removal up to that stamp. Then it asks the homes and their stand-ins whether any has removed it. A start that does not pass is in doubt, and is looked at again. An agreed read was rejected: a home that cannot catch up would keep the process down.

**Tests.** `LateLedgerTest#soDoesWhoeverWinsItsName` and `#aStartThatIsShownAfterItsRemovalWasAcknowledgedIsNotBelieved` fail without it. `AgreedReadAfterAHealTest#norDoesAnObservationWhichNeedsNoRepair` checks the new read where only stand-ins have the removal. The case did not show in one run, on a machine that was not starved.

**Cost.** For each such revival, two more queries to each home, and a share of one question to every node, for up to 256 names. A failover that the seats remember costs nothing more. On a busy machine, three nodes that had all been killed ran 30,000 entities again after 8.7 and 14.6 s, and without the check after 11.0 and 9.5 s. A first form, with one question at a time, took 24 and 22 s against 17 and 12 s.

**What is left.** What N751's page names. A start that some seats remember is not checked while a member is missed, since the process would wait for that member.
