# Which caveats of the audit logs break the brief

A model compared the five caveats on incomplete audit records (CAV-69 to CAV-73 of the list of promises) with the brief, by reading. The brief promises right answers, durable writes,
admission and progress, and has no audit log. So a caveat breaks it only if a record decides one of those, and none does: no request is authorized, ordered or answered from either log.

| CAV | Caveat | Why the brief holds, and what was done |
|---|---|---|
| 69 | Read records are unverified, and a crash or failed disk loses some | Syncing before each answer would make a failed audit disk stop reads. A crash leaves a `restart`, and a full disk now always a `gap` (1906) |
| 70 | Watches, revoked identities, conflicts, quotas and expiries are not recorded | Only an expiry changes a value, and its put is recorded. A revoked key could otherwise spend its company's budget. Commands that are denied early are now recorded (1640, 1905) |
| 71 | A merged `count` is too low; a crash repeats lines; a loss lacks its `gap` | The missing `gap` is fixed (1532, 1637). The count stays a known issue (1641). A repeated line hides nothing |
| 72 | Entries are not replicated state | The write itself is, and so is the chain's digest. A missing entry is named, and a forged one fails to verify |
| 73 | Servers drop log records | Blocking on standard error would let it halt a replica |
