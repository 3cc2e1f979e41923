# A restore fails closed

**Problem.** A restore applied every withdrawal of trust that any approver listed, and lost every other. One approver could
revoke a name for good, a suspended member lifted its suspension by approving (triage-7), and the runbook discarded writes
that four disks held (triage-6).

| Option | Result |
|---|---|
| One approver's claim suffices, as before | A false revocation is permanent |
| Require f+1 claims | A revocation that only one surviving disk holds is lost |
| Only the owner's root decides, and any other claim is a reversible hold | Chosen. Every company now needs its root to regain access |

`restore.MergeStatements` is the one pure merge, for approvals and for later confirmations. The simulator does not run it yet.

**Defects in the draft (5484db7)**, which had no state machine test of holds or confirmations:

| Defect | Found by | Fix |
|---|---|---|
| An operator cutoff covered the backdated temporary operator of `restore confirm` | A state test whose own operator was backdated | Backdate it only by the clock skew |
| An unconfirmed approver's issuer was not admitted, so it refused certificates to a replica that the quorum may need | Analysis of a race in the restore drill | Admit an issuer under a CA that the root has named |
| The access cache retained query frames through `RootSigned` | `TestRevocationCacheRetainsNoFrame`, once its subject had that field | Copy the field |

**Imported keys still reuse agent version numbers** (entry 851). These options were considered, and none was built:

| Option | Drawback |
|---|---|
| Jump to base version + floor at the first ordinary put | Native numbers reach twice the floor and spread through purge buckets, so a second restore reuses them |
| Reset the base version to 0 at that put | It renumbers the imported versions, and a lost `cas` still matches before that put |
| Give imports the base version 0 | Nothing is reused, but Vault's numbers are lost, which reopens connectors-12 |

## Finds of a model tester

| Find | Cause | Fix |
|---|---|---|
| A second restore admitted a workload that the confirmation of the first had revoked | `restore confirm` reached no journal, and deleted its pending file | It keeps what it has sent in the company's directory. An issuer's journal was no option, because an unconfirmed company's issuer may not run |
| An approval of a second restore confirmed a company that had never confirmed the first | The second cluster's journal was complete, but says nothing about the first lost history | No automatic confirmation while the source shows the company as unconfirmed |
| A revoked CA from `openssl` counted as signed after the restore | The signing time was taken to be 30 days after `NotBefore`, which holds only for Heptad's own certificates | Those are recognized by their derived serial number. Any other has no date, and must be named |
| `restore confirm` made a revoked operator's refused cutoff permanent | It treated journal entries as attested, although an issuer that cannot reach the cluster journals anything | A confirmation now adds holds, as an approval does. Each counts as a revocation, so their number is bounded |

`TestFixtureAccessAndRemovedMember` failed in 3 of about 25 runs. It waited for the replica of an unconfirmed company to listen, which that does only if its issuer has not yet heard
that it is not admitted. The test now confirms first, as the drill does, and still requires all six replicas to serve. `TestConfirmationAddsNoHold` pinned the last find's cause, and was replaced.
