# A test of protocol version 1 and of the way back

A model tester ran the released programs of v0.3.0, v0.4.0 and v0.5.0 beside this build, as four replicas and issuers without load. It found no wrong result.

| Step | Result |
|---|---|
| One of four replicas of v0.4.0 upgraded | Writes were saved |
| Two upgraded | One put was saved after 3 s. Another had an unknown outcome after its timeout of 4 s, and had executed. So a refusal must not be reported as final |
| All upgraded | The clients of v0.4.0, v0.5.0 and this build read, and each refused put named `proposal protocol 2`. None took effect after the switch. A delete, a purge, a grant, an unblock and changes of namespaces were refused too |
| The same | The removal of a grant, a block, a revocation, an enrollment, `member rotate` and a backup worked |
| Back to v0.4.0 before the switch | It served, and kept the removals and the block |
| The switch to version 2, with one replica of v0.5.0 | All three clients wrote |
| The switch to version 3 | That replica exited, and caught up after its upgrade |
| From v0.3.0 to version 3, and back by a restore with v0.3.0 | The backup's value was read, and a put was saved |

The steps of "Going back" had two gaps. `--revoke` of v0.3.0 refuses `COMPANY/NAME` and needs the SPIFFE ID. And `workload list` omits a revoked ID that was never recorded, so step 1 lost that revocation.

Not tried: v0.1.0 and v0.2.0, `install-files` and systemd, encrypted key files, and the substitutes for cutoffs.
