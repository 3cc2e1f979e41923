# Journal: Rotation

Replacing database passwords. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [1080-fencing-a-paused-rotator](1080-fencing-a-paused-rotator.md) | Making the late statement of a paused rotator harmless |
| [1081-telling-vault-clients](1081-telling-vault-clients.md) | Telling Vault's clients of a change |
| [1271-tokens-grants-and-administrators](1271-tokens-grants-and-administrators.md) | Fencing tokens, key grants and the order of rotations |
| [1380-pending-password-after-a-deleted-url](1380-pending-password-after-a-deleted-url.md) | A deleted URL cost the administrator's only password |
| [1381-refusals-of-pgbouncer](1381-refusals-of-pgbouncer.md) | PgBouncer's refusal was taken for an outage |
| [1382-retries-locked-the-administrator](1382-retries-locked-the-administrator.md) | Retries locked the administrator's account |
| [1383-rotate-published-the-administrator](1383-rotate-published-the-administrator.md) | `rotate` published the administrator's password |
| [1384-password-in-the-host-name](1384-password-in-the-host-name.md) | Part of a password appeared as a host name |
| [1385-revoked-password-from-a-restored-record](1385-revoked-password-from-a-restored-record.md) | A restored record revived a revoked password |
| [1386-secondary-password-of-mysql](1386-secondary-password-of-mysql.md) | MySQL's secondary password outlasted a revocation |
| [1387-rollback-ended-a-password-in-use](1387-rollback-ended-a-password-in-use.md) | A rollback of the key ended the password in use |
| [1388-closed-connection-as-a-refusal](1388-closed-connection-as-a-refusal.md) | A closed connection counted as a refused password |
| [1389-other-fields-of-a-rotated-key](1389-other-fields-of-a-rotated-key.md) | A rotation removed the other fields of a key |
| [1390-unknown-value-at-the-first-rotation](1390-unknown-value-at-the-first-rotation.md) | An unknown value did not protect the password in use |
| [1391-config-rewrite-with-an-include](1391-config-rewrite-with-an-include.md) | `CONFIG REWRITE` left Redis unable to start |
| [1392-wrong-database-of-an-administrator](1392-wrong-database-of-an-administrator.md) | A wrong `database` left the administrator's URL invalid |
| [1393-quota-refused-the-publication](1393-quota-refused-the-publication.md) | A full quota refused the administrator's new URL |
| [1394-revocation-during-a-lock](1394-revocation-during-a-lock.md) | An interrupted revocation was forgotten |
| [1395-published-value-expired](1395-published-value-expired.md) | A published value expired before its rotation |
| [1396-login-test-of-a-program](1396-login-test-of-a-program.md) | A program's published password was never tested |
| [1397-password-history-of-mysql](1397-password-history-of-mysql.md) | MySQL's password history stopped rotations for good |
| [1398-redis-fence-without-a-write](1398-redis-fence-without-a-write.md) | The Redis fence needed a write |
| [1399-admin-option-of-two-administrators](1399-admin-option-of-two-administrators.md) | Two PostgreSQL administrators rotated only once |
| [1400-timeout-ran-in-the-queue](1400-timeout-ran-in-the-queue.md) | Attempts spent their timeout in a queue |
| [1401-plaintext-to-mysql](1401-plaintext-to-mysql.md) | MySQL could receive a password in plaintext |
| [1402-lagging-read-replica](1402-lagging-read-replica.md) | A lagging read replica refuses a new password (open) |
| [1500-grant-restarted-the-period](1500-grant-restarted-the-period.md) | A first grant restarted a rotated key's period |
| [1615-rollback-of-the-key-and-its-record](1615-rollback-of-the-key-and-its-record.md) | A rollback of a key and its record ended the password in use |
| [1616-rollback-of-the-administrators-namespace](1616-rollback-of-the-administrators-namespace.md) | A rollback of the administrator's namespace locked the rotator out |
| [1617-timeout-counted-as-a-refusal](1617-timeout-counted-as-a-refusal.md) | A program's timeout counted as a refusal |
| [1618-outdated-fields-after-a-delete](1618-outdated-fields-after-a-delete.md) | A deleted key returned with outdated fields |
| [1619-encoded-copy-of-the-password](1619-encoded-copy-of-the-password.md) | An encoded copy of the password was published after its end |
| [1620-redis-without-an-acl-file](1620-redis-without-an-acl-file.md) | `rewrite_config` was unsafe on two more Redis set-ups |
| [1621-removal-of-a-leaked-password](1621-removal-of-a-leaked-password.md) | A destroyed password was published again |
| [1622-publication-waits-for-standbys](1622-publication-waits-for-standbys.md) | A publication waits for PostgreSQL's standbys (partly open) |
| [1623-remembered-refusal-of-a-pending-password](1623-remembered-refusal-of-a-pending-password.md) | The refusal of a pending password was remembered after it was set |
| [1624-missing-synchronous-standby](1624-missing-synchronous-standby.md) | A missing synchronous standby kept the administrator's URL invalid |
| [1625-outside-change-of-the-administrator](1625-outside-change-of-the-administrator.md) | An administrator's refused password showed as `current` |
| [1626-fast-clock-shortened-the-period](1626-fast-clock-shortened-the-period.md) | A fast clock shortened the period |
| [1627-one-user-under-two-connection-keys](1627-one-user-under-two-connection-keys.md) | Two connection keys could rotate one user |
| [1628-standby-in-a-list-of-hosts](1628-standby-in-a-list-of-hosts.md) | A standby in a list of hosts refused for the primary |
| [1629-model-of-the-store](1629-model-of-the-store.md) | A model of the store found two bugs with two administrators |
| [1630-cancelled-probe-changed-the-exit-status](1630-cancelled-probe-changed-the-exit-status.md) | A cancelled write probe changed the exit status |
| [1630-both-administrators-passwords-lost](1630-both-administrators-passwords-lost.md) | Both administrators' passwords were lost after two rollbacks and two interrupted attempts |
| [1631-rollback-changed-the-urls-own-user](1631-rollback-changed-the-urls-own-user.md) | With two administrators, a rollback of the URL changed the password of the URL's own user |
| [1632-deleted-record](1632-deleted-record.md) | A deleted record cancelled a revocation or ended the published password |
| [1633-records-of-v0.4.0](1633-records-of-v0.4.0.md) | A rollback to a record of v0.4.0 cancelled a revocation |
| [1634-repaired-administrator-stays-failing](1634-repaired-administrator-stays-failing.md) | An administrator stays `failing` after its password works again |
| [1801-reading-a-deleted-key](1801-reading-a-deleted-key.md) | The rotator exposed a deleted value, or ended its password |
| [1802-login-tests-of-a-refused-administrator](1802-login-tests-of-a-refused-administrator.md) | A repaired administrator stayed `failing` |
| [1890-single-administrator-with-several-hosts](1890-single-administrator-with-several-hosts.md) | With several hosts, `rotate` left a single administrator's URL invalid |
| [1891-error-ended-the-wait-for-standbys](1891-error-ended-the-wait-for-standbys.md) | Any error ended the wait for standbys |
| [1892-request-outlived-its-record](1892-request-outlived-its-record.md) | A waiting `rotate` repeated every earlier rotation after a purge |
| [1893-deleted-version-below-a-rollback](1893-deleted-version-below-a-rollback.md) | A delete and a rollback of the record cancelled a revocation |
| [1894-hung-host-in-a-list](1894-hung-host-in-a-list.md) | A hung first host stopped all rotations |
| [1895-delayed-commit-shortened-the-period](1895-delayed-commit-shortened-the-period.md) | A delayed commit shortened the previous password's period |
| [1950-json-object-counted-as-a-record](1950-json-object-counted-as-a-record.md) | Two overwrites of the record with a JSON object cancelled a revocation |
| [1951-standbys-refusal-ended-the-start](1951-standbys-refusal-ended-the-start.md) | While the primary was down, a lagging standby's refusal ended the start |
| [1955-repeated-rollback-to-a-record-of-v0.4.0](1955-repeated-rollback-to-a-record-of-v0.4.0.md) | Two rollbacks to a record of v0.4.0 cancelled a revocation |
| [2041-rolled-back-record-fulfilled-a-request](2041-rolled-back-record-fulfilled-a-request.md) | A rolled-back record fulfilled a waiting `rotate` |
| [2006-remembered-refusal-was-renewed](2006-remembered-refusal-was-renewed.md) | A remembered refusal was renewed without a login (`client4-1`) |
| [2007-rollback-to-the-first-lock](2007-rollback-to-the-first-lock.md) | A delete and a rollback to v0.4.0's first lock cancelled a revocation (`client4-2`) |
| [2280-ambiguous-refusals](2280-ambiguous-refusals.md) | A refusal of the rotator's host caused endless repairs |
| [2281-stale-mysql-login-cache](2281-stale-mysql-login-cache.md) | MySQL 9.6 accepted a revoked password from its cache |
