# The cost of a chain, and what a CA may certify

One transaction of 165 wrapping keys, whose chains held 28,000-bit RSA keys, stalled all writes for 89 s. Any CA under the root could also mint an operator,
and the root's path length of 1 refused SPIRE's two intermediates.

## Cost

`BenchmarkLongestChain`: parsing and verifying a leaf and three CAs, uncached, on a shared machine.

| CAs | Time | Per byte | |
|---|---|---|---|
| Ed25519 | 0.35 ms | 248 ns | |
| P-256 | 0.43 ms | 272 ns | |
| RSA-4096 | 1.8 ms | 410 ns | |
| Ed25519 with 450 policies each | 10 ms | 747 ns | Now refused above 16 |
| P-384 | 0.69 ms per signature | About 1,500 ns, estimated | Refused |

The signer's chain is verified before execution knows whom to charge. Options:

| Option | |
|---|---|
| Charge the company afterwards | A request that is valid but unrecorded is free, and a primary could drain a company's quota by repeating one |
| A budget per block and claimed company | It lets a primary refuse a company's first writes without being suspected, and starves a burst of honest ones |
| **Admit only chains whose cost per byte is ordinary** | No new state or result code. The price is P-384 |

`crypto/x509` tries every CA whose subject matches, so a chain must be in order, with distinct subjects. Then it checks each signature once, and the
earlier top-down pass, which doubled the checks, is needed only for old blocks.

Work that is not proportional to a request's size is charged: wrapping keys (one operation per transaction), approvals, and every operator's command,
which copies a record with up to 112 KiB of pending proposals per company.

The transaction of 165 keys now gets `CODE_INVALID`, and a concurrent put on seven processes took 11 ms. Such a block in an old WAL still costs its 89 s once, at the replay.

## Authority

A mark on workload CAs would leave every CA that was signed by hand an administrator. So the rule is the reverse: only the root, and a CA directly under it with the
subject that `IssueAuthority` has always written, certify other roles. `sign-workload-ca` refuses that subject.

Replacing a root takes q companies, so its path length is ignored, as RFC 5280 does for a trust anchor. SPIRE itself was not run; the test builds its chain with OpenSSL.
