# Client errors in every seed

**Problem.** Correct replicas may refuse a request while their clocks are wrong, so the simulator accepted every client error in a seed
that could skew or step a clock. A model reviewer counted 48% of the seeds.

**Measurement.** In seeds 1 to 274, 43 operations of 8 seeds failed. All 8 had clock steps. Skew alone, up to twice the limit, failed none.

| Option | Result |
|---|---|
| Accept an error only while a clock is stepped | Too strict: in seeds 28 and 109 an operation failed after the correction |
| Accept it if the operation overlaps a step | Chosen. The expected grace period after the correction was not needed |

Seeds 1 to 1,332 pass with it. The rule is still weaker than the promise: it accepts an error when the clocks of only f companies are stepped.
A write that fails with less than two minutes to its deadline is not checked, as before.
