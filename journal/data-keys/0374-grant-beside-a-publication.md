# A first grant used a wrapping key that had just been replaced

**Found** by a model tester (identity-12). The grantee published a new wrapping key while the grant waited for the owner's issuer. The grant's wraps,
and so all later writes, stayed under the replaced key.

**Cause.** The wraps did not say for which state they were made, and the company was no recipient when it published, so nothing became stale.

**Fix.** A first grant makes the data key stale (373). Each batch of wraps, also in `rewrap`, names the access version at which it read the keys; a
publication raises that, and the client repeats the rejected batch.

**Cost.** A batch that overlaps any change of access is sent twice. The rejected one still shows earlier versions' wraps to the replaced key, as a
grant a moment earlier would have.

**Test.** `TestFirstGrantFollowsConcurrentPublication`.
