# Idle connections took the WAL's descriptors

**Found** by a model tester (`core1-4`). With a limit of 256 descriptors, 256 connections without a certificate stopped a replica at its next segment.

**Fix.** They get at most an eighth of the limit. Client connections already followed it.

**Test.** `TestConnectionsLeaveDescriptorsForTheDisk`.
