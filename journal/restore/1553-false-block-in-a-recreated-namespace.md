# A lagging disk blocked a principal in a recreated namespace

**Found by** a model tester, by reading. A disk held a block in a namespace that the source had deleted and created again. Its owner's approval applied that block.

**Cause.** A block counted as later than the source unless the namespace had a later unblock.

**Fix.** A later creation counts too.

**Test.** `TestEarlierDiskBlocksNobodyInRecreatedNamespace` fails without the fix.
