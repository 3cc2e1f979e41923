# Deleted read records looked like no reads

**Found by** a model tester (`operator1-9`). A reader pushed its own record out of a small budget, and `audit reads` printed nothing with exit status 0.

**Cause.** Only the change log reported where it begins.

**Fix.** A page starts with a `gap` record if segments before it are gone. Serial numbers show that, so it needs no new file, and covers existing logs and deletions during a listing.

**Cost.** Serial numbers are shared, so a company whose first record follows another's deleted segment gets a marker although it lost nothing.

**Test.** `TestReadsThatTheBudgetDeletedAreMarked`.
