# A new maintainer's read of the tree

## Problem

The speed work changed the state store, the relay, sessions, overload handling and the heap settings within hours, in parallel. This
read looked for what that left behind: repeated code, dead code, files with several jobs, and docs that describe an earlier product.

It covered every page of the docs and nearly all Go code outside tests and generated files. The tests were checked by tools only.

## What the tools found

| Check | Result |
|---|---|
| Repeated token sequences, without generated code | 307 pairs in 772 files, nearly all imports, switches or a common shape |
| `deadcode`, with and without tests | Nothing unreachable, except helpers of the simulator and fixtures that only tests call |
| Struct and proto fields that nothing reads, by a `go/packages` script | The fields listed below |
| `golangci-lint` on the three modules | One formatting error |
| File sizes | The largest hand-written file had 410 lines |
| The test of the import layers | Passed |

## What reading found

**One bug.** A watch reads periodically in case a hint was lost. If that read was refused for overload or by a quota, the watch ended
permanently. Both errors were newer than the watch. The read now bypasses the client's concurrency limit, and a refusal by quota counts as
an outage. `TestR6RateLimitedPeriodicReadDoesNotEndWatch` failed before the fix. The overload case has no test of its own.

**Repeated code** that was too short or too differently named for the tool: five encoders into a sized buffer (now `wire.EncodeInto` and
`wire.AppendEncoded`), two common-prefix functions, the ping builder, the `--json` flag, the parsing of a key or prefix, the wake-up
signal, the audit directory's default and the loopback check.

**Dead code:** a few exported functions and status fields without a caller or reader, twelve proto fields, an error result that was
always nil, and a file for platforms on which the replica does not build.

**Files with several jobs.** The relay's channels, tickets and work, the client session, the handshake limiter, transactions, the watch
reader, subscriptions, the concurrency limit, `kv export` and the member list commands now have a file each.

**Docs that were wrong:**

- The audit page's example failed as written: `--anchored` prints nothing before the first 16,384 entries.
- The data model and threat model did not say that a destroyed value's ciphertext can stay in a value file indefinitely.
- The identity page contradicted itself about a revoked operator's tokens.
- The runbook lacked four environment variables and the host's preparation. The Go client's page lacked the overload errors.
- There was no [architecture](../../docs/internals/architecture.md) page.

## Kept

| What | Why |
|---|---|
| `client.Statistics` repeats `connection.Statistics` | The public type does not expose an internal one. The compiler checks the conversion |
| `TestMain` in two modules | The modules share no test code |
| `Core.GetExecutedSequence`, `ChangesQuery.limit` | Tests use them |
| The author and version of a data key | They are part of a stored record |
| The agent's heap ballast, outside `internal/heap` | It was [measured](../agent/0030-vault-agent.md) as it is |

## As a new user

In a fresh clone with an empty module cache, the first build took 63 s on 32 shared cores and downloaded 419 MB. The README's commands
for the development cluster worked, as did those for workloads, import, delivery, export, quotas and backup. `TestRunbook` and
`make check-install` passed. The runbook's systemd units and host preparation were not run: the machine had no systemd.
