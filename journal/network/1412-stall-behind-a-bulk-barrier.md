# A link that lost stripes during a bulk transfer stayed open

**Found by** a model tester (sites-1). Five of eight stripes became silent during a catch-up, and writes stopped for over a minute.

**Cause.** Bulk messages at their barrier block the base connection's reader. It then handled no feedback, which was the only evidence of a missing segment.

**Fix.** A later segment, or a bulk message at its barrier, is such evidence too. Writes resumed after 5.8 to 7.6 s in five rounds.

**Test.** `TestSilentStripesCloseTheLinkDuringBulkTransfer`. **Cost.** None known; the format is unchanged.
