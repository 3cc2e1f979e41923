# A volume's size took quadratic time

**Found by** a model reader. `readFiles` measured the whole response after each file, for up to `MaxGetManyKeys` files.

**Fix.** It adds up each file's own encoding, which gives the same number because the response has only repeated fields there.

**Test.** `testLargestVolume` covers the limit. No result changes, so no test fails without the fix, and I did not measure the time.
