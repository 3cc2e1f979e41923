# A rollback revived a value after its default expiry

A model tester deleted a value before its `delete_version_after` had passed, and a later `kv rollback` undeleted it for another lifetime. `deleteVersion` kept only an explicit expiry, so the rollback took the version for permanent.

Revision 4 records the default expiry at a delete, also at one that follows the expiry, and the metadata query reports it. It has its own field, because an undelete resumes `suspended_expiry_ns` as an explicit expiry. For earlier deletes the client estimates it from the creation time and the key's present setting. The estimate is too early after an undelete, so the rollback then keeps and names the key, and too late if the setting was raised.

Tests: `TestMetadataReportsDefaultExpiryOfDeletedVersion`, `TestDefaultExpiryOfDeletedVersionIsEstimatedBeforeSwitch`. Cost: ten bytes per such version. A rollback before the expiry still starts a new lifetime.
