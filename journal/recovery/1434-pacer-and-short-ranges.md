# A catch-up over short epochs never ended (seed 2770005136)

Found by the simulator at ef215f95.

**Symptom.** A replica fetched one range of about 10 KB a second on an unlimited link, while the cluster ended two epochs a second.

**Cause.** Delayed statuses lower the rate to a quarter of the measured peak. A range ends with its epoch, so the peak was 30 KB/s, and the pacer's own pauses kept every later sample below that.

**Fix.** The pacer takes the link to carry at least the 128 KiB/s that O9 requires of it.

**Rejected.** Taking the peak from single responses, which a shaper's bursts overstate.

**Test.** `TestC8DelayedStatusesDoNotStallCatchUpOverShortEpochs`: 27 epochs take 2.4 s, and 4.3 s without the fix.

**Cost.** On a link below that minimum, a catch-up leaves less room for votes.

**The other three seeds** are in the host's router. With 2770003965 and 2770006397, a lying gateway holds a long message, and its channel waits out the allowance for a slow link. With 2770001900, a channel stays on a gateway that delivers no echo.
