# One party's share of a gateway

**Problem.** [2532](2532-held-reads-filled-the-window.md) left one known issue and five leads. Three have one cause: a host can make members hold its rows, and turns in a queue do not help while no row leaves the window.

**Options for the windows.**

| Option | Verdict |
|---|---|
| A fixed part of each window per account | A lone host could not use an idle gateway |
| Small accounts may fill twice the window | An overload of many small hosts would double every queue |
| Rows stop counting after some time | Others would still wait that long |
| The rows of parties with over 64 open reads do not count against parties with fewer | In an overload by small hosts, those took all the room. Only 45 of an issuer's 100 requests were on time |
| The same, but only while the small parties have less than half of the window | Chosen. Without a large party nothing changes |

A *party* is an identity of the gateway's company, another company, or all hosts without an account. It also replaces the two limits of memory, per connection and for anonymous hosts.

| Lead | Answer |
|---|---|
| Held reads, in any class and for any cause | As above. 64 connections of one party delay another's read by nothing, where it was refused |
| 512 connections fill the slots | A party gets no more slots than remain free, so one takes half and two take a third each |
| Anonymous handshakes lock new hosts out | From three quarters of the quota on, each new handshake evicts the link's oldest stranger. That must be 1 s old, or a fleet's start would evict its own handshakes |
| Writes with a false credential spend the company's 8 MiB a second | One identity or other company gets half |
| A distant host's resend competes with its copies | A resend that avoids more members is free. That can happen f times per gateway and period |

**What remains.**

- A batch of more than 64 reads still waits behind another party's held rows, and anonymous hosts can delay each other. So can many identities of the gateway's own company delay all.
- A write without a channel is still not charged to its signer's request rate, because a gateway could replay it to spend that. A modified client thus gets 4 MiB a second of cost beyond its company's quota, per company whose gateways it uses.

**A test that depended on chance.** After these changes, the simulated fleet's test of a killed gateway had a put of 303 ms. Its host was of another company, and had installed a data key at the same time as a second host, so it had to write again.
The test now applies the limit to each of those two writes.

**A weakness that the same test found by chance.** 11 s after an overload, 52 of a company's 143 hosts still had another standby than the first, 15 of them at another company. After the kill, two of their gets were late. Without these changes it was 53, 18 and one.
Three remedies failed. Halving the penalty of a standby that refused, or ending it after 2 s without a refusal, left about 20 such hosts and doubled the dials of a lasting overload. Ending it with the current connection still left a late get.
It is a known issue. The test expects it, and bounds those hosts' requests separately.
