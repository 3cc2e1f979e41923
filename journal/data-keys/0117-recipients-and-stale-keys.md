# Who gets a data key, and when a stale one may be used

## A blocked company received later keys

A block made the key stale, but only the removal of a company's last grant took it off the recipients. One function now decides after every change of a grant or block:
a recipient is the owner, or a voter with a grant that no block covers. The first block of the new rules applies it to the stored namespaces.

| Way in which access ends | Found |
|---|---|
| The company, or each of its grantees, is blocked | The reported fault |
| The last unblocked grant is removed while a blocked one remains | The same; fixed |
| A grant to a principal that is already blocked | The client sent wraps of every version; fixed |
| A grant to a revoked ID or a removed company | Rejected, but its wraps would reach every replica. The client now asks first |
| An unblock after the company's removal | Would have been a new way in, because the removal skips namespaces of which it is no recipient. Hence "a voter" |
| A company revokes its own only grantee | It stays a recipient. The owner's grant stands, and only the owner ends it |
| A company revokes its issuer's CA, and publishes no wrapping key | Later keys go to the old wrapping key. Refusing that key would let a grantee stop the owner's writes |

An unblock that makes a company a recipient carries wraps, as a first grant does.

## A grantee's revocations starved the owner

Each revocation made the key stale and raised the access version. A writer that installs a key needs two reads and a write without one between. With 500 revocations in
two loops, eight writers completed 18 puts, with a median of 1.9 s and a maximum of 6.9 s: the length of the loop.

| Option | Why not |
|---|---|
| Only a revoked ID with a grant makes the key stale | A grant to a prefix covers any number of invented names, and a fingerprint has no name |
| Make the key stale at most once a second | A write that begins after a saved revocation could use the old key |
| Limit the rate of revocations | Slows the response to a real theft |
| Only let installs survive revocations | One of several concurrent writers wins each round, and the others find its key stale again |
| **That, and accept a put under a key that was installed after the write began** | Chosen |

**Secrecy.** The promise is that whoever lost access before a write began cannot decrypt it. It never covered concurrent writes: a replica sees the ciphertext of a
rejected write too, so rejecting one protects nothing from a colluding replica, and the others deny a revoked reader anyway. Let a revocation be saved before the write's first read.

1. If that read shows a key that is not stale, the key was installed after the revocation.
2. If the writer generates a key, only issuers get it, and an issuer checks the caller in a read that follows the install, and so the revocation. A revocation between the
   writer's read and its install therefore changes nothing.
3. If a later read shows a higher version than the first, that install executed after the revocation. Its author was admitted then, and its wraps matched the recipients and
   wrapping keys of that time, because changes of those still void an install.

So a write takes at most three attempts: under the current key, with its own install, and under the winner's key. Replicas cannot check the claim of case 3, but a writer that
lies could as well publish the value.

Publishing wrapping keys in a loop would have had the same effect, and must void installs. It is limited to eight, then one every 2 s.

The same load now completes 541 puts, with a median of 39 ms and a maximum of 122 ms (12 and 54 ms without revocations). One run each, on a busy machine. During such a loop
the owner still pays for one data key per round of writes.

## Keys were cached unchecked

Confirmed. The issuer checks the commitment, but a host's sessions share one cache across companies. A wrong key from one company's issuer made another's sessions fail until a
restart, and a grant would have wrapped it. The client now reads the commitments while it waits for the issuer.
