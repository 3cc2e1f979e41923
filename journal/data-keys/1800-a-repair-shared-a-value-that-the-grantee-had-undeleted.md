# A repair shared a value that the grantee had undeleted

**Found by** a model reviewer of entry 1474's fix.

**Symptom.** A grantee with `write` undeleted a value from before its grant, which it could not decrypt. The next `access apply`, or any further grant there, copied the value under the prefix's data key.

**Cause.** Every pass over a scope copied each live value under an outer data key, and nothing recorded why one was there.

**Fix.** `removeWithheldValues` precedes every copy, except the one after the caller's own undelete of the current version.
Under revision 4, an undelete records whether its signer could obtain the version's data key, and that decides.
Without that record, a value is withheld if its key has changed since the put and has a grant on a scope inside that of the value's data key.
A first grant is saved only after its pass, so it still copies such keys, also when it is repeated. A withheld value is no gap, since a grantee could otherwise fail every `apply`; each pass names it in a warning.

**The same mistake elsewhere.** An undelete of an earlier or absent version also copied the current one. The rotator's write probe is such an undelete.

**Not taken.** Counting only grants with `write`: the grant may have been lowered since. Refusing the undelete in execution: it protects no cluster before the switch, and `write` is promised to allow it.

**What protocol version 1 cannot know.** An undelete by the grantee and one by the owner whose copy failed leave the same key record, so both are withheld, and the owner repeats its undelete.
If every inner grant on the key is removed, the next one is a first grant again, and covers the live value.

**Tests.** `TestAccessApplyWithholdsValueThatGranteeHasUndeleted` under both protocol versions, and `TestFirstGrantCopiesChangedKeysBesideOtherGrants`.
`TestReadersDecryptExactlyWhatModelPredicts` expected the leak. It now requires the denial, and also interrupts the owner's undeletes.
Two other tests shared such a value by a repeated grant, and now do so by a repeated undelete.

**Cost.** A pass that meets a changed key without the record reads the enclosing scopes and lists the grants, once.
