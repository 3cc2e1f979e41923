# A returning candidate hid a removed voter from the check of earlier lists (`fix4-21`)

Found by a model tester of 1786, whose regression it is: a stale read and a forked log.

**Cause.** 1786 checks the list with all candidates promoted, and argues that no promotion brings a voter back. That of a returning company does. Until then it is no voter, does not count toward f, and can still vote under the earlier list.

**Fix.** f and the replaced voters come from the list with all promotions, and each pending candidate also counts as a possible voter of the earlier lists.

**Test.** `TestM9RemovalCountsReturningCandidateAsRemoved`.

**Cost.** None beyond the refusals from before 1786.
