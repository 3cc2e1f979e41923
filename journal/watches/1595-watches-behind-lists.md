# Skipped lists overtook the reads of watches

**Found by** a model tester (gateway-5), and recorded in journal 1419. Beside 2,500 listing sessions, changes took up to 20 s, with false reports of an outage.

**Cause.** A read for running watches moved to the front of the bulk lane once. Each skipped list then moved ahead of it, and so did all others if it was skipped or repeated itself.

**Fix.** The bulk lane has a second queue for those reads, which it serves first. A lane of their own would have widened the window that must fit a replica's send queue.

**Test.** `TestSkippedReadOfWatchesKeepsItsPriority`.

**Cost.** Watches with a backlog can fill one bulk frame at a time, because a host reads them one batch after another.
