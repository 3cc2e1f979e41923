# The Vault gateway

## Identity

Replicas need each request signed by the workload's key, and a Vault client can only present a token or a TLS certificate.

| Option | Verdict |
|---|---|
| The agent signs as itself and names the workload | Rejected: replicas would have to trust every host to speak for any workload |
| The agent enrolls a second certificate for whoever logs in | Rejected: every host would need an operator's right to create identities |
| The agent holds the workload's credential | Chosen: no protocol change, and a host can act only for workloads whose keys it has anyway |

Revocation by key is the difficult case. If a login token used the workload's renewing session, it would outlive the
revocation of the certificate that obtained it, and only issuers and operators may ask whether another certificate is
revoked. So each certificate that logs in gets a session that never renews, and the replicas do the check on every request.

Certificates of an external PKI are never renewed at the issuer. That would keep an identity alive after its PKI dropped it.

## Values

| Option | Verdict |
|---|---|
| A type tag before every value | Rejected: native readers would have to strip it |
| A type in custom metadata | Rejected: metadata is per key, and the type is per version |
| Always store the JSON object | Rejected: a native `hunter2` has no object |
| Decide by content: object, text or binary | Chosen |

Deciding by content is ambiguous for a value that looks like a wrapper, such as `{"value":"x"}`; it is wrapped again. A 5 s
fuzz run (40,000 inputs) found no value that changed in a round trip. The JSON library is the mirror of `encoding/json/v2`,
because it refuses invalid UTF-8 and duplicate names where `encoding/json` silently alters them.

## Unknown outcomes

Vault's Go client retries 5xx, which would apply a write twice. One context could not express "fail after 10 s if nothing was
sent, else wait", so sessions have `SettleTimeout`. Every write is preceded by a verified read, so a missing quorum is a 503
before anything is sent. Without a quorum an outcome cannot be settled at all; that case is a 424.

## Differential test

Of 1,048 requests, five differed at first. One was broken JSON, where Vault answers 500. One was a real bug: a patch with
a wrong `cas` on a key without versions gave 404 instead of 400. Three were `oldest_version`, which Vault changes from 0 to 1
at the write that reaches `max_versions`. Deriving that from the current `max_versions` was a wrong guess: it failed once the
setting was lowered afterwards. Both values mean that nothing is pruned, so it is a documented difference.

## Read throughput

One request at a time, the agent added 0.4 to 1 ms to a small read, and up to 10 ms to a 1 MiB write. The larger gap was under
concurrency. The profile showed 14% of the CPU in garbage collection assists and 8% in background marking: the live heap is
small, and every cycle scans hundreds of goroutine stacks.

`wrk -t4 -c128 -d3s`, one small key, seven replicas, 32 shared cores, raised priority, variants alternating:

| Variant | Reads/s, three runs | Agent CPU per read | Peak RSS | Load average |
|---|---|---|---|---|
| Default | 20,349; 18,242; 20,364 | 388 to 421 µs | 48 MiB | 44 |
| `GOGC=800` | 46,831; 45,332; 65,465 | 199 to 210 µs | 105 to 112 MiB | 44 |
| Default, second series | 19,282; 19,976; 19,262 | 365 to 400 µs | 48 MiB | 148 to 158 |
| 64 MiB ballast | 44,645; 45,851; 46,599 | 209 to 218 µs | 120 MiB | 148 to 162 |

The ballast was chosen because it adds a constant, whereas `GOGC=800` would multiply the memory of a 128 MiB list by nine.
Building and writing the response took about 4% of the profile, so it was left alone. No Vault cluster was measured in these runs.
