# Open: lists of many sessions delay a host's watches

**Found by** a model tester (gateway-5). Beside 2,500 listing sessions, changes took up to 20 s, with false reports of an outage.

**Likely cause.** A read for watches moves to the front of the bulk lane only once, and skipped lists then move ahead of it.

No fix has been tried. `TestSkippedReadOfWatchesKeepsItsPriority` is expected to fail.
