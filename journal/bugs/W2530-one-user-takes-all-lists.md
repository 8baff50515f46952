# W2530. One user's lists shut the others' out

**Found by** a model's test of the clients on real nodes.

**How it showed.** A user in 520 rooms asked for lists on 8 connections. Nine in ten of another user's lists were refused as `overloaded`.

**Cause.** Five such lists took all the reads that a node allows for lists, first come first served.

**Fix.** `ListBudget` refuses the largest takers first. A user who has a list open gets another only within half of the budget, and large lists leave a quarter to small ones.

**Cost.** One user has two of the largest lists open at most, and all users three, in place of five.

**Test.** `ListBudgetTest`.
