# A held read still missed an overdue write

**Found by** a model tester (`core2-1`), as a remainder of [206](../consensus/0206-overdue-writes.md). A get that began 125 s after a put with an unknown outcome returned "not found", and the key then appeared.

**Cause.** W7 looked at the blocks that are undecided now, but a frame's second round is answered as of an earlier block (R5). Replicas held such a frame through the repair, executed the overdue block,
forgot it, and then answered from the state before it.

**Fix.** Once a replica has executed a block with an overdue write, it refuses every read as of an earlier state. The host then sends a new frame. Keeping the block for as long as a frame may need it, as the tester
suggests, would spare the reads of other keys, but needs a second lifetime for these blocks.

**Same mistake elsewhere.** The check for expired values ([437](../state/0437-expired-values-after-an-outage.md)) also takes the state's sequence number. A snapshot's point comes from a query on its prefix, which W7 refuses.

**Cost.** After an outage of over a minute, the frames that were open at the repair are repeated once.

**Test.** `TestW7StateBeforeExecutedOverdueWriteIsNotRead`.
