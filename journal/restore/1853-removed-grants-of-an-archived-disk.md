# `company enter` lost the removed grants of a disk

**Found by** a model tester, as the open part of entry 1541. A grant that only the returning company's disk had removed was valid after its confirmation.

**Cause.** A removed grant leaves no record, and `enter` has no source to compare the disk with.

**Fix.** `enter` saves the grants that remain on a disk that is later than the source. The first confirmation lists the cluster's grants, and holds each that the disk lacks, has reduced or has shortened.
The approval of a further restore compares the file with its source. The client alone does this, so it needs no revision.

**Rejected.** Replaying the WAL finds only the removals since the last checkpoint.

**Test.** `TestEnterKeepsRemovedGrantThatOnlyDiskHolds` now checks the confirmation instead of the pending file, which cannot have the removal. It fails without the fix.

**Cost.** After several missed restores the disk may precede the source, and later grants become false holds. So does a grant that a new operator gives before the confirmation. `--clear` ends them.
