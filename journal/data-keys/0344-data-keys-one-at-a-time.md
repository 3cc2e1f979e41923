# A multi-get fetched its data keys one at a time

A model tester found it (client-5). `kv export` of 220 values under 220 data keys timed out with an issuer 50 ms away.

**Cause.** Up to 256 sequential calls to the issuer shared one timeout.

**Fix.** `GetMany` and `ReadSnapshot` collect the distinct data keys, and ask for 128 per call, with four calls in flight. In a snapshot each call has
its own timeout. The tester's export takes 0.2 s.

**Cost.** A key that fails in a batch is asked for once more, to get its own error.

**Test.** `TestSnapshotFetchesItsDataKeysTogether`.
