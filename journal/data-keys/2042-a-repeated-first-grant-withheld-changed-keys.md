# A repeated first grant withheld changed keys after an invalidation

A known issue of entry 1920's fix, found by reading.

**Symptom.** A first grant was interrupted after it had created its scope. After a restore or an invalidation of data keys, its repetition left each key that had changed since its put unreadable for the grantee.

**Cause.** Without a record of the undeleter, the client withholds a changed key if the scope's access version has risen. An invalidation raises it as a grant does.
Protocol version 2 records every undelete by a grantee, but the client could not tell whether a missing record dates from before the switch.

**Fix.** Under revision 4, the answer for a prefix or key has `records_undeletes` if that scope was created under this revision. Its grantees' undeletes are then all recorded, so the client ignores its access version.
Execution and stored records are unchanged, and so are the answers under revision 3. The field never changes for one scope, so it needs no last change.

**Not taken.**

- The protocol version in the genesis record: the client has only its digest, and the first block can override it.
- The last change of the membership as the time of the switch: each rotation of a signing key moves it.
- A flag for a scope without any grant or withdrawal: a restore's confirmation can also count as a withdrawal.

**Open.** A scope that was created under protocol version 1, or while the switch was still building the grantee index, keeps the earlier behavior. No answer of revision 3 separates the two causes of an access version, and a wrong guess would leak a value.

**Tests.** `TestRepeatedFirstGrantSharesChangedKeyAfterInvalidation` fails without the fix. `TestRenewedGrantWithholdsValueThatGranteeHasUndeleted` covers a scope from before the switch. `TestRepeatedFirstGrantSharesChangedKeyUnderProtocolVersion1` is expected to fail.

**Cost.** One field in a query's result under revision 4.
