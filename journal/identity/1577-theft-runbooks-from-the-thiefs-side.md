# The theft runbooks from the thief's side

`TestTheftRunbooksEndEveryCopiedCredential` follows six runbooks on real processes: a data directory, a workload, an operator, an issuer, a host and a root. Before each, it copies
the credentials, certifies further identities with each CA, renews them all, opens sessions and creates tokens. Afterwards none may read, write, renew or enroll, and the company serves again.

It includes the two orders that were bugs: a routine renewal between the theft and its discovery ([1565](1565-reissue-forgot-kept-authorities.md)), and an attacker who keeps the servers
running and lifts the suspension before the CA is revoked ([1569](1569-keys-under-a-revoked-ca-kept-voting.md)). It found no further bug in the code.

**Gaps of the runbooks,** found by reading. None removed the grants that a thief had added, so changed secrets would have leaked again. Those for an operator and a root did not change secrets at all.
That for a host omitted a gateway's credential, which the root signs. All now end in one section, "Undoing a thief's changes".

**Not tested here.** Decrypting later values with a copied wrapping key, a stolen gateway, and the agents' token keys.
