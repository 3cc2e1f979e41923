# A gateway delayed each window of an upload by less than the limit for a move

**Found by** a model, in the simulator's seed 5000433 with values of 150 KiB, which [1727](1727-gateway-that-slows-an-upload.md) left undiagnosed. Another model wrote this entry from commit c955fd7f and its author's report, and did not repeat the measurements without the fix.

**Symptom.** A Byzantine gateway held uploads at 45 KiB/s, so a read waited behind them.

**Cause.** The gateway kept every echo below the limit of 1.5 s, and only an echo above it moved a channel.

**Fix.** A slow upload follows a fast channel. Without one, one channel at a time tries another gateway.

**Test.** `TestLargePutLeavesGatewayThatDelaysEachWindowBriefly` allows 7 s. Without the fix, the put took 16 to 51 s.

**Cost.** A useless trial repeats one window, and that channel avoids its former gateway for at least 30 s.

**Open.** Echoes below 400 ms start no probe, so a gateway can still hold an upload near 40 KiB/s (`TestLargePutLeavesGatewayThatDelaysEachWindowBelowProbeThreshold`).
