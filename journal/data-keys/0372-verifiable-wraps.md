# A writer could install a data key that others cannot unwrap

**Found** as an admitted limit (K12). A model tester then showed the worse form (operator1-4): a workload with a put grant corrupts only the recovery
wrap, nothing fails, and the owner's own later values are lost with its wrapping key.

**Cause.** Replicas cannot check a wrap, and each company opens only its own. Only the owner's operators could replace a key that is not stale.

**Fix.** HPKE's ephemeral key is derived by HKDF from the data key, the recipient's key and the context, so any holder of the data key can compute
every wrap again. Before a `Client` first writes under another identity's key, it does so for all recipients. If one differs, or it cannot unwrap its
own, it installs a new key with its write. Execution lets any writer replace a key of which it is not the author, so one faulty identity cannot race a
correct one. A large write, whose install is a request of its own, keeps the key that it installed.

| Option | Why not |
|---|---|
| Every company's issuer adds its own wraps for all recipients | A write per company and version, storage that grows with the square of the companies, and writers would have to wait for it |
| A writer uses only keys that it installed | One version per workload |
| A proof of correct encryption that replicas check | No well-kept library, and a large cost in execution |

**Review.** A model tester compared the construction with RFC 9180, by reading only, and found it sound: it is base mode, and a key and nonce repeat only for an identical wrap.
Its secrecy needs a random data key and the random-oracle model, which the RFC's own proof does not cover.

**What remains.** A faulty writer's own values can be unreadable, as they can with a garbage ciphertext. With two identities it can keep racing other
writers' installs until it is blocked, as it could fill the quota. Wraps from before the upgrade cannot be checked; one `company rewrap` adds good
ones.

**Cost.** One namespace read and one HPKE operation per recipient, once per `Client` and data key version; `Prefetch` does it early. CIRCL is a new
dependency, because `crypto/hpke` takes no randomness; the format is unchanged, and `crypto/hpke` still opens every wrap. Earlier wraps are random, so
each namespace gets one new version after the upgrade. None of this was timed.

**Test.** `TestWriterUsesNoKeyThatSomeRecipientCannotUnwrap`.
