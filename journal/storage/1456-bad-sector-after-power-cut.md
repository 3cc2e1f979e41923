# After a power cut, any bad sector in the active segment cost the disk

**Found by** a model tester (`diskfix-13`). Two of four replicas moved their disks aside, although the mirror had the unreadable page, or that page held no frame.

**Cause.** Any read error made the segment's end uncertain unless a sync marker followed the last frame. A power cut under load always loses that marker.

**Fix.** `SalvageFile` names the unreadable pages, and `mayHaveLostFrames` alone decides whether the end is known. A later acknowledged frame has its header where the valid frames end. So the end is uncertain if those
20 bytes are unreadable, if the last frame came from the mirror, or if the salt and an unreadable page both follow. It is now also uncertain if the mirror has a later header, which used to pass for a torn write.

I rejected the narrower rule that only the pages of the frame at the end count. A zeroed sector and a bad one after it would then look like a torn write. The price is a disk for a real torn write with a bad sector after it.

**Tests.** `TestUnreadablePageAfterPowerCutNeverShortensLog`, `TestUnreadablePayloadAfterReadableHeaderIsNoTornWrite`, `TestPartialFrameInMirrorShowsLossOfLastFrame`.

**Cost.** A destroyed salt in the header of a frame that the mirror lacks, with a bad sector over every later header, now looks like a torn write. That takes two separate damages and a power cut.

**Open.** `TestLostFrameBeforeLastOneCostsNoDisk` needs the design of [1353](../recovery/1353-design-for-a-damaged-wal.md), or a synced mirror. For `TestMirroredLastFrameWithUnreadableMarkerCostsNoDisk`,
a marker in the mirror after every frame would be unsafe: after a power cut an old one could remain.
