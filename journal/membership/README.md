# Journal: Membership and signing keys

Epochs, key rotation, suspension and changes of the member list. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0043-governance](0043-governance.md) | How clients and replicas follow a change of the member list |
| [0080-rotation-under-load](0080-rotation-under-load.md) | Rotating all keys without a latency spike |
| [0203-list-without-a-committed-block](0203-list-without-a-committed-block.md) | Replicas never caught up on a member list without a committed block |
| [0209-certificates-on-a-full-disk](0209-certificates-on-a-full-disk.md) | With f+1 full disks, reads stopped when the certificates expired |
| [0210-requests-of-a-suspended-member](0210-requests-of-a-suspended-member.md) | A suspended member had requests ordered |
| [0215-rotation-before-a-ca-expires](0215-rotation-before-a-ca-expires.md) | A replica rotated continuously in its CA's last interval |
| [0227-hand-over-and-return](0227-hand-over-and-return.md) | Open: two halts around a change of the member list |
| [0233-certificate-that-predates-its-root](0233-certificate-that-predates-its-root.md) | One member could void every receipt that it signed |
| [0236-replaced-key-after-return](0236-replaced-key-after-return.md) | A company's return reinstated a replaced wrapping key |
| [0239-signing-keys-of-a-revoked-ca](0239-signing-keys-of-a-revoked-ca.md) | Signing keys of a revoked CA kept completing quorums |
| [0240-pending-suspensions](0240-pending-suspensions.md) | An approval of a suspension could not be seen or withdrawn |
| [0241-last-key](0241-last-key.md) | Revoking a member's last key stays deferred |
| [0253-replaced-key-after-a-new-root](0253-replaced-key-after-a-new-root.md) | A new root reinstated a replaced wrapping key |
| [0305-member-list-for-idle-clients](0305-member-list-for-idle-clients.md) | A connected client never learned a new member list |
| [0306-calls-after-member-list-change](0306-calls-after-member-list-change.md) | The first status after a change of members reported healthy replicas as unreachable |
| [0563-key-from-a-clock-one-minute-ahead](0563-key-from-a-clock-one-minute-ahead.md) | Clients refused a key for 30 s after a small clock correction |
| [0630-moved-company-returned-at-its-first-addresses](0630-moved-company-returned-at-its-first-addresses.md) | A company that had moved returned at its first addresses |
| [0742-false-alarm-about-a-replaced-member](0742-false-alarm-about-a-replaced-member.md) | `status` called a replaced member's keys overdue |
| [0802-interim-keys](0802-interim-keys.md) | A revoked last key ends at once |
| [0871-epoch-chains-and-pruning](0871-epoch-chains-and-pruning.md) | Epoch chains in files, and pruning of epochs |
| [0872-epoch-claims-second-attempt](0872-epoch-claims-second-attempt.md) | Epoch claims: the second attempt |
| [0873-epoch-claims-as-vector-clocks](0873-epoch-claims-as-vector-clocks.md) | Epoch claims as vector clocks |
| [1302-command-cancelled-by-a-peer](1302-command-cancelled-by-a-peer.md) | Two Byzantine members censored a suspension (`member-1`) |
| [1305-quorum-of-the-previous-list](1305-quorum-of-the-previous-list.md) | The previous member list kept its quorum (`member-3`) |
| [1430-quorum-of-an-earlier-list](1430-quorum-of-an-earlier-list.md) | A removal gave an earlier member list its quorum back |
| [1431-recovery-from-a-fork](1431-recovery-from-a-fork.md) | A replica on a fork never recovered (`member-3`) |
| [1432-overdue-removal](1432-overdue-removal.md) | A removal took effect after reads had shown that it had not (`member-2`) |
| [1702-liars-under-a-smaller-past-list](1702-liars-under-a-smaller-past-list.md) | Two liars sufficed under a past list of six voters (`core3-22`, `core3-23`) |
| [1779-replaced-root-and-earlier-lists](1779-replaced-root-and-earlier-lists.md) | A new root gave an earlier member list its quorum back |
| [1782-earlier-lists-in-execution](1782-earlier-lists-in-execution.md) | Which rules for earlier member lists execution can enforce |
| [1786-pending-candidate-escaped-the-list-check](1786-pending-candidate-escaped-the-list-check.md) | A pending candidate escaped the check of earlier lists |
| [1706-returning-candidate-hid-a-removed-voter](1706-returning-candidate-hid-a-removed-voter.md) | A returning candidate hid a removed voter from the check of earlier lists (`fix4-21`) |
| [2001-candidates-that-overlap](2001-candidates-that-overlap.md) | A second candidate ended the wait of a replacement (`core4-1`) |
| [2060-two-lagging-voters-of-six](2060-two-lagging-voters-of-six.md) | Open: four running voters of six halt if two of them lag |
| [2008-candidate-that-waits-hid-a-change](2008-candidate-that-waits-hid-a-change.md) | A candidate that waits made the approvers skip their check (`fix7-1`) |
| [2015-candidate-counted-stalled-voters](2015-candidate-counted-stalled-voters.md) | A candidate counted voters that reached only the candidate (`fix9-2`) |
| [2016-absent-candidate-hid-its-voter](2016-absent-candidate-hid-its-voter.md) | A candidate that never starts hid the voter that it replaces (`fix9-1`) |
| [2017-candidate-with-a-stale-head](2017-candidate-with-a-stale-head.md) | A candidate that had been cut off compared the voters with its stale head (`fix11-1`) |
| [2019-rotations-starved-a-candidate](2019-rotations-starved-a-candidate.md) | Frequent rotations starved a candidate (seeds 3200009006, 3200019131 and 3200021408) |
| [2202-succession-in-execution](2202-succession-in-execution.md) | Execution enforces the succession of member lists, and a model refuted counting |
| [2550-test-of-succession-and-retention](2550-test-of-succession-and-retention.md) | An independent test found two ways to mislead a voter after a removal, and a halt while growing to seven |
| [2404-what-a-lagging-voter-can-know](2404-what-a-lagging-voter-can-know.md) | Three corrections of M11, and why no rule protects a voter that misses a direct removal |
| [2405-result-of-an-overtaken-revocation](2405-result-of-an-overtaken-revocation.md) | A revocation that a rotation overtook returned the write that had changed nothing |
| [2844-how-long-a-requested-rotation-takes](2844-how-long-a-requested-rotation-takes.md) | `member rotate` keeps its paced announcement, and says so |
