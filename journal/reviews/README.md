# Journal: Reviews and structure

Reviews of code, tests and docs, and the layout of the tree. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0063-review-of-the-speed-work](0063-review-of-the-speed-work.md) | A review of the speed work against the promises |
| [0065-maintainer-read](0065-maintainer-read.md) | Repeated and dead code after the speed work, and errors in the docs |
| [0160-second-review](0160-second-review.md) | A second review of execution, peer messages and revocation |
| [0161-review-of-the-request-path](0161-review-of-the-request-path.md) | A review of the request path |
| [0164-review-of-verify-once](0164-review-of-verify-once.md) | A review of authentication by channel and of the reconnecting fleet |
| [0165-review-of-costs](0165-review-of-costs.md) | A review of what one workload or company can cost the others |
| [0166-review-of-changed-fault-tests](0166-review-of-changed-fault-tests.md) | Review of the changed fault tests, and the causes of flaky ones |
| [0168-a-shorter-manual](0168-a-shorter-manual.md) | A shorter manual |
| [0192-review-of-isolation](0192-review-of-isolation.md) | A review of the shares of the pipeline, the timeout and free revocations |
| [0194-review-of-the-poller-and-blocked-writes](0194-review-of-the-poller-and-blocked-writes.md) | A review of the poller, blocked writes and repeated watch pages |
| [0195-review-of-execution-and-storage](0195-review-of-execution-and-storage.md) | A review of the faster execution, checkpoints and staging |
| [0286-review-of-changed-fault-tests](0286-review-of-changed-fault-tests.md) | Review of fault tests that had changed without a second reader |
| [0287-contradictions-in-the-documents](0287-contradictions-in-the-documents.md) | Statements that contradicted each other |
| [0500-review-of-changed-tests](0500-review-of-changed-tests.md) | Review of the tests that the fixes changed |
| [0502-documents-against-known-issues](0502-documents-against-known-issues.md) | Documents that contradicted each other or a known issue |
| [0680-review-of-changed-tests](0680-review-of-changed-tests.md) | Review of the tests that changed since 960ca7c |
| [0801-layered-directories](0801-layered-directories.md) | One directory per layer |
| [0805-unfinished-drafts](0805-unfinished-drafts.md) | Unfinished drafts |
| [1110-a-manual-by-reader](1110-a-manual-by-reader.md) | Organizing the manual by reader and task |
| [1140-shared-mechanisms](1140-shared-mechanisms.md) | Mechanisms that were written more than once |
| [1306-leads-after-the-fixes](1306-leads-after-the-fixes.md) | Model testers' finds and leads beside the fixes of v0.4.0 |
| [1751-restored-tests](1751-restored-tests.md) | Tests that had been loosened or deleted |
| [1907-second-reading-of-ten-known-issues](1907-second-reading-of-ten-known-issues.md) | A second reading of ten known issues of v0.4.0 |
| [1908-contradictions-of-the-documents](1908-contradictions-of-the-documents.md) | The 25 contradictions of v0.4.0's documents |
| [1909-problems-that-only-the-journal-knew](1909-problems-that-only-the-journal-knew.md) | Problems that only the journal knew at v0.4.0 |
| [1956-two-narrowed-promises](1956-two-narrowed-promises.md) | Two promises had been narrowed instead of listing their bugs |
| [2770-test-of-issuer-sessions-and-watches](2770-test-of-issuer-sessions-and-watches.md) | A test of issuer sessions, early fetches, announcements and watches |
| [2975-shortening-the-user-manual](2975-shortening-the-user-manual.md) | What the guide and the operations pages could lose, and what they could not |
