# Many readers of one company erased another company's read records

**Found by** a model reviewer, in "Not done" of journal 841.

**Cause.** The allowance is per identity, and a company creates identities freely. With one grant, their records shared the owner's stream of regular records, which lost its oldest.
The table of allowances was shared too, so a million identities made everybody's later reads excess.

**Fix.** An owner has a further regular stream for each other company, `org1+company2`, and the largest stream loses first. Each company has its own table, for 131,072 identities an hour.

**Test.** `TestManyReadersOfOneCompanyCannotEraseRecordsOfAnother`.

**What remains is the budget.** A company's many readers still displace its own oldest records, with a `gap` and an alarm. Only refusing reads could prevent that on a finite disk.
The retention in the manual is calculated from the 35 bytes a record of journal 1260, not measured under load.

**Cost.** Up to 16 more open files per company. Companies whose indexes differ by 16 share a stream. After a downgrade, v0.4.0 keeps the new streams but does not list them.
