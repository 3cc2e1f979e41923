# A backlog of changes could withhold every share

**Problem.** Found by reading the first version for ways in which two Byzantine companies could prevent a release. The figures are computed from the limits, and were not measured.

An issuer read pages of changes until the last one, and only then wrote. A company could pad a header to 24 KiB and a chain to 16 KiB, and change about 160 records a second within its work quota: 10 MB/s. An issuer reads 256 KiB per round trip, 5 MB/s at 50 ms, so it would never reach the last page.
Writing after each page was not enough. A release needed the secret's record too, and a Byzantine issuer could keep that at the end of the order by alternating its report.

The same requests also cost each correct issuer's company 1,256 units of work per share, so two companies could use up most of the others' quotas.

**Fix.**

- The issuer writes after each page, and a release's record has the version's wraps (`TestE4ReleaseNeedsOnlyItsOwnRecord`). After the decision, each company can move that record at most twice: by a late approval, and by its share.
- A header's size is bounded by its name and its number of holders.
- An operator's operation, and a report that replaces another, pay one unit of work per 4 bytes of the changed records. An issuer's decision, share and first report pay only for their records (`TestEscrowChargesOperatorsAndRepeatedReports`).

**What remains.** Two companies can still keep about 30 MB of their requests ahead of a correct one, which delays it by seconds.
