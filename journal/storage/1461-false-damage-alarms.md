# Intact disks raised the damage alarm

**Found by** a model tester: after a return to v0.4.0 (`diskfix-14`), and once after a stop on a full disk.

**Causes.** v0.4.0 truncates segments and leaves their mirrors, so the next start took those segments for lost. In the second case, which I inferred from the code, the disk had taken a frame and refused the zeros after it.
`Close` put the mirror's marker before that frame, and the next start compared the marker with the frame.

**Fix.** v0.4.0 opens a segment at each start, and gives it no mirror. If the last segment has none, the oldest ones are restored without an alarm. They are still restored, because a power cut can leave the same sign.
The tester's rule, by the durable checkpoint, would have ignored every real loss of a segment below it. The comparison of a mirror now leaves out its marker.

**Tests.** `TestSegmentsThatEarlierReleaseHasTruncatedAreNoDamage`, `TestMarkerBeforeFrameOfFailedAppendIsNoDamage`.

**Cost.** If the oldest segment and the last mirror are both missing, the repair raises no alarm.
