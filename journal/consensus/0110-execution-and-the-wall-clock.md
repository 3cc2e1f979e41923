# Execution read the wall clock

A company published a wrapping key under a certificate whose NotBefore was `0001-01-01T00:00:00Z`. Execution verifies such a chain a second time
"as of its issuance", and `crypto/x509` takes a zero `CurrentTime` for `time.Now()`. The block succeeded, the certificate expired, and the replay after a
restart refused it. Another company's data key installation then had the wrong access version, and its saved write was gone.

## Why the checks missed it

- "No clock in the deterministic packages" was a claim about our own source. The clock was two calls away, in a library, behind a sentinel value.
- Every simulated company was honest: its certificates came from `pki.NewValidity`. The liars were replicas, and lied only in messages.
- The simulator's ledger executes each block in the same process and within milliseconds of the replicas, so both read the same wall clock.
- The fixture's WAL held one put.

## The audit

Everything that `state.Machine.Execute` reaches, in Go 1.26.8.

| Source | Finding | Now |
|---|---|---|
| Wall clock | Only `x509.Certificate.isValid`. Five callers verify as of issuance: wrapping keys twice, approvals, receipts, equivocation proofs | `pki` never passes a zero time |
| Time zone | **A second fault.** A UTCTime of 1950 to 1968 is parsed as 20xx, adopts `time.Local` if the offset matches, and then loses a century. `6007010200+0200` is an hour later in Berlin than in UTC, and a signer's NotBefore is in the state | `pki.ParseCertificate` applies the encoded offset |
| `GODEBUG` | `x509negativeserial`, `urlstrictcolons` and `rsa1024min` change verdicts; `fips140=only` disables X25519 | The first three are fixed at their defaults; `state.Open` refuses the last |
| System roots | Used only if `Roots` is nil, which it never is | |
| Map order, hash seeds | Maps and `maphash` serve lookups; no result comes from an iteration | Each replay has cold caches |
| Caches | A hit in the chain or issuer cache repeats the checks of time and role. Work counts exempt cached records | Blocks of the original rules bypass the chain cache |
| Randomness | None; the low-order check uses a fixed scalar | |
| Overflow of times | Go defines it, so it cannot make replicas differ | The malicious company uses the extremes |

A later Go release can still change what `crypto/x509` parses. Replicas must run builds of one release, and the fixture has to pass under a new toolchain.

## What replaces the wall clock

| Option | |
|---|---|
| Refuse a zero NotBefore | Simplest, but an old WAL would replay to the refusal: the upgrade itself would lose the write |
| The instant after zero | The root is not valid then, so it is the same refusal |
| Log time | What the first execution saw, to within the clock skew. A client that verifies a step years later has no log time |
| **The start of the root's validity, and log time in execution** | A chain that was valid at log time is valid then too, so the log and later verifiers agree |

The choice needs no rule revision. It can differ from the first execution only if the certificate expired between the block's time and its execution,
which is the case in which replicas disagreed among themselves.

## The way back

Drills with both builds on seven processes:

| Damage under the first release | After the upgrade |
|---|---|
| All restarted; `kv get` returned the value before the saved one | The saved value, with no further step |
| One replica stopped with another digest | It stops again, because its checkpoint is durable. The others served. A restore from an export brought back all seven |

If the old cluster confirmed writes after a wrong replay, its log has two confirmed histories, and no replay keeps both. A checkpoint before the upgrade
keeps the later one, which is the one that clients have since read; so the runbook starts with `backup create`.

`TestDivergedReplicasReturn` makes the damage by persisting a state without one block's requests. Its first version assumed that only the
diverged replicas stop. With three of seven, each side has f+1, and a correct one stopped. Its second version gave the three the same digest and
often saw no replica stop, probably because the others restarted behind them and adopted that snapshot.

## The new checks

Every seed now ends with 12 blocks of a malicious company, and a replay from genesis and from a snapshot. Making those requests a fault kind would have changed
the schedule of every regression seed, and the key-value model would have needed every operation. So they skip admission and consensus.
The wall clock and `time.Local` belong to the process, so only `TestLogsReplayOnOtherMachines` varies them. It kills both mutants within its 12 seeds,
and 3,000 further seeds passed.

`testdata/released-1` was written by a build of 6d4d89d: 128 blocks after the checkpoint, with expiry, rollback, undelete, grants, blocks, revocations, purges,
a quota, rotation, a member list change, an operator under an RSA-1024 CA, and the zero NotBefore.
