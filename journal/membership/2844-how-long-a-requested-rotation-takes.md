# How long a requested rotation takes

## Problem

The manual promised that `member rotate` takes about 2 s, and its help said "now". With independent requests, the replica first announces its new key for 2 ms per active host, and at most 20 s. In [2406](../performance/2406-faults-at-full-size.md) a rotation took 21 s.

## Options

| Option | Verdict |
|---|---|
| No announcement for a requested rotation | 10,000 hosts would each need a signature and a verification before that member's next answer counts. Companies that rotate together would make requests late, for a command that is routine |
| A flag that skips it | `member revoke` of the own company already ends the key in one block, and ends an announcement early |
| **State the duration, and name `member revoke` for a leak** | Done, in the help, the manual and `Session.RotateMember` |

The work is unchanged, and is the least: one binding per active host and member, at 500 a second.
