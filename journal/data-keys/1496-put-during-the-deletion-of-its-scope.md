# A put failed while its empty scope was deleted

A model tester deleted a prefix's scope during a put there, which failed with "namespace not found". The put had read that the key belongs to the scope, and its install of the first data key was rejected.

That rejection now counts as a stale data key, so the put checks again. A test that deletes the scope at each request of the put found a second path: for a scope that has a data key, the issuer refuses to unwrap it. After any failure to prepare an inner scope's key, the put therefore reads the scope again, and retries if it is gone or has another key.

Test: `TestPutOutlastsDeletionOfItsEmptyScope`. Cost: one read after such a failure.
