# 120 machines again

## The question, written before any machine was borrowed

In [the first durable run](slow-machines-among-thirty.md#120-machines), some nodes never recovered from a partition. Its profiles show two loops whose cost grows with the square or the cube of the nodes ([S3150](bugs/S3150-slow-homes-make-all-nodes-holders.md), [W3151](bugs/W3151-a-slow-lessee-fills-every-wardens-time.md)). One machine cannot hold enough nodes to close either.

**With those mended, does every node recover on the same 120 machines of four cores, and what does the audit still count?**
