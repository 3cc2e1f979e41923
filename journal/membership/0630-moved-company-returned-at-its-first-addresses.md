# A company that had moved returned at its first addresses

**Found by** a model tester (`operator3-7`). After `member set-address`, a removal and `member add` with the existing `company.json`, the replica was unreachable and never voted.

**Cause.** A return takes the description's addresses, and no command updates those.

**Same mistake elsewhere.** `company create-root` copied them into the new description, which a company can return with too.

**Fix.** `member add` keeps the addresses in the member list for a description with the listed root, and says so if they differ. `create-root` takes them from the company's trust file.

**Rejected.** A refusal would leave only editing the file by hand. A rule in execution would make the decided addresses differ from the approved ones.

**Cost.** `member add` reads the member list first. A company that returns at new addresses with its old root needs `member set-address`. `client.NewAdditionChange` still takes the description as it is.

**Tests.** `TestMovedCompanyReturnsAtItsLastAddresses` and `TestDescriptionOfNewRootHasListedAddresses` fail without the fix.

## The fix was incomplete for a new root

**Found by** a model tester (`fixes16-2`). `create-root` read a trust file that no command had updated since the move, and `member add` kept the listed addresses only under the listed root.

**Fix.** `member add` also keeps them for a description of `create-root`, which it recognizes by the absence of signing keys.

**Rejected.** Keeping them under any root would override the addresses that a company has just passed to `company create`.

**Test.** `TestReturnWithNewRootKeepsListedAddresses` fails without the fix.
