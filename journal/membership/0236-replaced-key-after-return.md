# A company's return reinstated a replaced wrapping key

**Found by** a model tester (`identity-2`). `member add` with the description from the set-up made the stolen key the published one again.

**Cause.** An addition installed its entry's keys without the checks of a publication, and deleted their revocations.

**Fix.** If the root is unchanged, each published key stays unless the entry's could replace it by a publication and is not revoked. Revocations are deleted only with a new root, whose keys a thief could have revoked in advance.

**Rejected.** Refusing the addition would give the approvers an error that only the returning company can resolve.

**Cost.** None. The log does not show which key was the intended one, so an affected company publishes its keys again.

**Test.** `TestM9ReturnReinstatesNoReplacedWrappingKey`.
