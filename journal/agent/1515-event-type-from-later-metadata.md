# An event's type came from later metadata (`agent-2`)

Found by a model tester.

**Symptom.** A delete that a put or purge followed at once was sent as `delete`, so a subscriber to `data-delete` missed it.

**Cause.** The change log does not say whether a deleted version was current. The agent compared it with metadata that it read later.

**Fix.** If the metadata's current version is from an earlier block than the change, it is exact. Otherwise the agent reads the key's change log after the change
(`Session.ListChanges`): the first put or purge there shows which version it replaced. After a restore's gap in the numbers, the retained versions show it; if those
are pruned too, the subscription closes with 1013. `current_version` comes from the same place.

A purged version now always has the number 0. Before, it had its native number while the key stayed absent, which is wrong for a key with a base version.

**Rejected.** A flag in the change record would be exact without a read, but only after the switch of rules, so the agent would need both ways. Tracking versions
along the feed needs a starting value for every key.

**Test.** `testEventsOfReplacedVersions`, which replaces an expected failure that called `classifyChange` with late metadata. `TestReplacedVersionPrecedesGapOfRestore`.

**Cost.** One more read per key and batch in which a put or purge overtook a delete, undelete or destroy.
