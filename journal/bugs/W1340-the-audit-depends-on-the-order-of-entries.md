# W1340. The audit's counts depend on the order in which it reads

**Found by** four audits of the same ledgers of thirty collapsed machines, which counted between 71,750 and 73,980 lost deliveries.

**Cause.** The ledgers are read side by side. A post that a killed node had entered, and its poster's next node again, has two times of acceptance, and the audit kept whichever it had read first. From that time it counts the 5 s in which a delivery is owed. Stretches that ended in the same microsecond also stayed in the order of reading, and each look at a client's stretches could drop more of them.

**Fix.** Each room's entries are put in one total order before any check, and a client's stretches are worked out once. A post that was entered twice counts from its first answer, which is the stricter choice. Violations are listed by name. Only the example that is given for each still depends on the order.

**Test.** `OrderOfEntriesTest`, which shuffles a ledger. The thirty machines' ledgers are gone, so it is not shown that this explains all of their spread.

**Cost.** One sort of each room's posts and stretches.
