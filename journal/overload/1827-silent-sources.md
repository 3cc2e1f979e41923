# Silent sources held every admission slot, and starved the queue

A known issue of v0.4.0. A model developer found the starvation while writing its test.

**Symptom.** Beside 64 addresses that took a slot again after each timeout, a new source waited until they stopped: 4 minutes in the test. Twelve addresses did that to a source's second connection.

**Causes.** A source without a slot was admitted at once only while fewer than 16 sources held one, whoever they were. And those admissions took slots from the queue, so more of them than the window's size left it none for good.

**Fix.** A source that has held a slot beyond the target duration is slow for 10 minutes, and does not count toward the 16 for a source that is not slow. An admission beyond the window takes nothing from the queue.

**Rejected.** A second window for slow sources. A fleet behind one address becomes slow in any overload, and its move would double the admitted load and reorder its queue.

**Tests.** `TestSourcesThatStaySilentDelayNoOther` and `TestExtraSlotsOfSilentSourcesStarveNoWaiter`. Both fail without the fix.

**Cost.** Up to 32 holders beyond the window's size, and a list of up to 65,536 addresses.

**Still open.** `TestManySilentSourcesDelayNoOther` asks that the first slots of 16 unknown sources delay nobody for the target duration. Until then, they look exactly like correct hosts that wait for saturated replicas,
whose work an issuer does not see. A window that admits the next source in one case does so in the other, so only a higher constant passes, and the next address defeats that.
A correct source that has been slow, as across sites or in an overload, still takes turns with the silent ones.
