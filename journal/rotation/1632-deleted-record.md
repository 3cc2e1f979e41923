# A deleted record cancelled a revocation or ended the published password

**Found by** a model tester, as two bugs.

**Symptom.** After a soft delete of the record, a saved revocation or an administrator's pending password was lost.
With a delete or rollback of the key too, the rotator replaced the password that consumers held.

**Cause.** A deleted record counted as empty.

**Fix.** `readSnapshot` undeletes it and continues from it as unverified. A value that is no record is deleted again,
because the error for such a value tells the operator to delete it. `rotator status` still writes nothing.

**Test.** `TestCommandEngine/DeletedRecordIsRecovered`.

**Cost.** Only a destroy or a purge discards a record.
