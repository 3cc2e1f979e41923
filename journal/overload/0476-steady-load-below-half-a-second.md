# Hosts refused a steady load at 150 ms, and for good after a surge

The rest of K7 ([310](0310-refusals-of-a-load-that-fits.md)). **Partly fixed.**

**Cause.** Hosts began to shed load after 2 s of busy frames above 150 ms, and stopped only once frames were fast. With many hosts a queue stands at any load that needs larger frames, so such a load was refused although it was carried.
The simulator shows it with 101 hosts, a message cost of 1 ms and a read cost of 200 µs.

**Why replicas state nothing new.** The hosts' windows make a replica's queue stand in a surge too, so it sees no more growth than they do. While hosts shed, both cases settle at about the same delay. Only admitting everything tells them apart.

**Fix.** Shedding needs a frame above 500 ms, the latency that counts as on time. Each such frame allows it for one more second plus 20 times its excess, up to 30 s. After that the host admits everything again.

| Simulator, share refused, one run each | 786 op/s | 983 op/s | 1,311 op/s | 983 op/s, 35 to 40 s after a surge | On-time reads per second in the surge |
|---|---|---|---|---|---|
| Before | 3.4% | 10.3% | 22.0% | 20.2% | 1,223 |
| After | 0.6% | 1.1% | 11.2% | 9.1% | 1,215 |

| `bench-overload`'s surge, alternating | Before | After |
|---|---|---|
| Reads within 500 ms over saturation | 0.90, 0.92, 1.22, 0.66 | 0.66, 0.73, 1.27, 0.97 |
| The same for writes | 0.78, 0.76, 0.98, 0.56 | 0.64, 0.70, 1.21, 0.83 |
| Refusals in the 3 s at half of saturation before it | 217, 828, 29, 293 | 0, 31, 69, 4 |

These runs had four replicas on one core, 250 hosts on three others, and a machine that was busy with other work. They show no difference in a surge, but could not show one below about 20%. The full suite was not run.

**Failed attempts**, in the simulator:

- Only raising the threshold to 500 ms: after a surge, 21% of a steady load stayed refused.
- A fixed 10 s per slow frame: single slow frames kept 13 to 16% refused.
- An extension that grows with the shortage's age refused least (1.0% and 4.4%). But in the benchmark it reached 0.77, 1.06, 0.88 and 0.75, against 0.89, 0.31, 1.06 and 1.07 before, probably because a young shortage ends early in a surge.

A first benchmark run with the generator on the replicas' cores was void: the generator lagged by 20 s.

**Cost.** A load that keeps frames between 150 and 500 ms is no longer shed, so some of its requests take up to a second. A long surge exceeds 500 ms again about every 30 s.

**Open.** A steady load above 500 ms per frame is still shed. Without any shedding, the simulated surge's on-time reads fell to a sixth. `TestSteadyLoadAboveHalfASecondIsNotRefused` is expected to fail.

**Test.** `TestSteadyLoadWithConstantLatencyIsNotRefused` and `TestL2SteadyLoadIsAdmittedAgainAfterShortage`. Four tests that needed refusals at 160 to 290 ms now start with slower frames, or expect none.

## Review

A model that did not write the change reviewed it. **The rule stands; one guard had been lost, and is restored.**

- By the code, a host now limits admission only where it did before. So no promise that something is never refused became weaker. Full frames are refused as before.
- Of 14 mutations of the overload rules, the overload tests caught 8 before the change and 6 after it. The four changed tests still catch the mutations that they caught, except that the renamed one no longer
  expects refusals at 250 ms, as intended. The loss was in an unchanged test: at 300 ms, `TestLoopsThatChangeTheirSessionAreSlowedButNotRefused` reached no shortage,
  and passed without the exemption of loops. It now also runs at 600 ms.
- No test showed that refusals end with the slow frames although the shortage goes on. `TestL2RefusalsEndWithSlowFramesDuringShortage` does.
- A test for another surviving mutation found an older bug ([482](0482-loop-refused-beside-a-shed-session.md)). The tests now catch 9. These survive, as before the change: trusting a busy relay, or one busy member;
  evidence of busy members that never expires; and, with two rules that each end the limit on admission, removing either one.
- One promise is narrower: between 150 and 500 ms per frame, a lasting load is slow instead of refused. The client's manual now says so. The changelog claimed the threshold for full frames too, and L2 omitted that fast frames end the limit.
- **Not shown:** T12 under the new rule. Its figures in the performance page are marked as older.

## On real processes, and a further attempt

Four replicas shared one core with 12 busy loops. 200 hosts on another core offered ten gets per put: 1,200 op/s for 20 s, 3,000 for 20 s, and then 50. The generator's lag stayed under 5 ms at p99.
The figures are from the second half of each phase, one run per column. The machine had other work, and the two runs of the same rule show how much that matters.

| Shedding begins at | 500 ms | 500 ms | 1 s | Never |
|---|---|---|---|---|
| 1,200 op/s: median read, refused | 140 ms, 0% | 475 ms, 14% | 272 ms, 0% | 635 ms, 0% |
| 3,000 op/s: answered per second | 2,132 | 2,005 | 1,527 | 1,386 |
| 3,000 op/s: reads within 500 ms per second | 1,218 | 864 | 391 | 0 |
| 2 to 5 s after it: median read, refused | 7 ms, 1% | 11 ms, 14% | 11 ms, 8% | 4,132 ms, 0% |
| 5 to 10 s after it: median read, refused | 5 ms, 0% | 10 ms, 0% | 13 ms, 0% | 1,200 ms, 0% |

So the rule works on real processes: without it, over half of the surge's requests failed, and the overload outlasted its cause by more than 5 s. With it, the refusals end within 5 s.
The last column also confirms the open bug: the cluster carried 1,200 op/s at 635 ms without an error, and the rule refused a part of that load at a similar latency.

**The attempt.** A threshold of 1 s, a frame's least lifetime, covers the 600 ms of the expected-failure test. But it halved the surge's on-time reads, and only moves the bound, so it was not kept.
No rule can pass that test and keep the promise about surges as the tests state it: `TestL2OnlySevereShortageOfCPUCausesRefusals` requires a refusal within 2.2 s of the very same replies. Replicas would have to state more than that they are busy.
