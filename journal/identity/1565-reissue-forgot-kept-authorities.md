# A reissue after a theft missed the CAs that a routine one had kept

**Found by** a model tester (`upgrade-4`). After `reissue --keep-previous`, a plain `reissue` revoked a CA that was never installed, and the one in service kept reading.

**Cause.** `--keep-previous` overwrote the certificates and recorded them nowhere. A completed routine renewal had the same effect, for up to five years.

**Fix.** Every `reissue` first adds the CA and the first operator to `replaced-certificates.json`. A plain one schedules that whole list. Entries are never pruned:
renewals outlive an expired ancestor, and a repeated revocation is harmless. The file names its root, so a new root starts with an empty list. A damaged file is refused.

**Rejected.** A field in `company.json`, as the tester suggested: v0.4.0 refuses unknown fields there, and other companies read that file.

**Limit.** What v0.4.0 has kept is recorded nowhere. The runbook says to revoke it from a copy, or from a credential that it signed.

**Cost.** Two more idempotent writes in `publish-keys` per earlier `reissue`.

**Test.** `TestReissueRevokesAuthorityThatAnEarlierReissueKept`.
