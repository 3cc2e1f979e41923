# A waiting installation overtook a key's revocation

**Found by** a model tester (`core3-24`). `member revoke` succeeded and the generation rose, but the new pair was in the leaked directory.

**Cause.** The command names the key that the client has read. If the waiting INSTALL-KEYS executes first, that key is retired, and its revocation changes nothing.

**Fix.** `RevokeMemberKey` reads the epochs afterwards. If the next generation was in force by the end of the revocation's block, it revokes that pair's active key too. The replica then replaces both. That needs no revision.

**Rejected.** Repeating until a revocation hits: a Byzantine member could overtake each one. One repetition suffices, because any later pair was requested after the read.

**Limit.** The revocation of a last key is not checked, because it can end the quorum for that read.

**Cost.** One or two reads per revocation. If they fail, the outcome is unknown.

**Test.** `TestKeyRevocationCoversPairThatOvertakesIt`, which fails without the fix.
