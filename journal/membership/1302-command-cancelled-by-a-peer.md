# Two Byzantine members censored a suspension (`member-1`)

Found by a model tester, on real processes.

**Symptom.** `member suspend` timed out six times in 62 s, with no view change.

**Cause.** Any peer could submit any membership command as its `OwnRequest`. It then owned the queue entry, the client's copy counted as queued, and the peer's next reconnection removed the entry before a backup timed it.

**Fix.** `isCommandOfReplica` accepts an `OwnRequest` only if a replica signing key of its sender signed it. That covers other replicas' INSTALL-KEYS too.
The suggested transfer of ownership to the client's copy is not needed then: a member can cancel only what it signed.

**Test.** `TestM8PeerCannotCancelCommandOfAnother`, for an operator's and a replica's command.

**Cost.** One chain verification per INSTALL-KEYS and peer, on the connection's goroutine.
