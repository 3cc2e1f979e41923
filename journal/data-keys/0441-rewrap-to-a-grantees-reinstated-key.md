# `rewrap` gave earlier data keys to a grantee's reinstated wrapping key

**Found by** a model tester (fixes6-1). Journal 410 fixed it for the company's own key, and left other recipients to the order of the upgrade steps.

**Cause.** A restore, a return or a new root under an earlier release could bring back a replaced key. The state is then the same as if it had never been replaced, and a company cannot reach another's issuer.

| Option | Verdict |
|---|---|
| The issuer publishes its current key | It has no certificate for it: the root's signature is only in `company.json` |
| The issuer withdraws a published key that it has replaced | It races with the rewrap, cannot tell a lost key from a damaged file, and would fail writes between an ordinary restart and `publish-keys` |
| The upgrade marks every key that was set after genesis, until its company publishes | Chosen, for wraps of earlier versions |
| Writers skip a marked key too | Nearly every marked key is a correct one. Its company could not read new values, and no one could write to its namespaces, from the upgrade until `publish-keys` |

**Fix.** The first block of rules revision 2 sets the mark, and only `PublishWrappingKeys` clears it. A first version cleared it whenever the key was set, which a return with the old description also does.
`rewrap` and a first grant serve the other recipients, and then fail and name the company.

**Open.** Writers wrap new data keys to a marked key, as they did before the upgrade (`TestWriterSkipsKeyThatEarlierReleaseReinstated` is expected to fail).

A second review, from the code, found no way to close that without a worse fault. A writer cannot tell a reinstated key from a correct one, so only its company can decide.

| Option | Verdict |
|---|---|
| Writers give a marked key a placeholder | Values that are written before `publish-keys` need a `rewrap`, for their owner with its offline recovery key. That hits every company that has ever published a key |
| The same, and each issuer confirms its marked key by itself at its start | An issuer with an old key file would clear the mark, which protects `rewrap` from exactly that (journal 442). A late issuer still loses values |
| An issuer withdraws a marked key that it has replaced | It needs an execution rule, and writers still use the key until that issuer runs |

The first of them was then built, in three lines, and makes that test's assertion hold. In a cluster where org2's marked key was a correct one, org2's puts to its own namespace failed,
and it could not read a value that org1 had saved for it, even after `publish-keys`. It was discarded.

**Cost.** One field in a company's record and in a recipient. After a restore of an earlier release's data, every company must publish once.

**Tests.** `TestUpgradeMarksWrappingKeyThatMayHaveBeenReinstated` and `TestRewrapSkipsKeyThatGranteeHasReplaced`. The latter now starts from a block of revision 1.
Before, it had a grantee's issuer replace a key without publishing it, which no other company can know.
