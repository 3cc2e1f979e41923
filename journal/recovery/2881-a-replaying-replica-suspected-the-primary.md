# A replaying replica suspected a correct primary

**Found** in the logs of the second run of [2406](../performance/2406-faults-at-full-size.md). Five seconds after its return, one of site A's replicas suspected the primary, because "it keeps forwarded requests waiting". A view change that no fault called for followed 13 s later.
The logs do not show whether that suspicion was still among its three.

**Cause.** A replica that was only cut off keeps its key, so it queues the clients' writes while it fetches the log. It gets no proposals, and sees those writes ordered only when the replay reaches them. So it forwarded and timed them.
Its clock stood only while its execution backlog was full. Two returning replicas are f suspicions, and any third then changes the view.

**Reproduced** in the simulator, with the consortium's sites, 7 MB/s of writes and site A paused for 25 s: both replicas suspected the primary within a second of their return, and one forwarded up to 1.2 MB in half a second.

**Fix.** The pacemaker's clock also stands while the replica fetches the log from over 256 blocks behind, which is when the primary sends it no proposals. A correct member has executed those blocks, so Byzantine members cannot cause that state, and it ends if the fetch fails.
The replica still suspects a primary that is silent, disconnected or restarted, and still joins f+1 others.

**Test.** `TestV5ReplayingReplicaSuspectsNoCorrectPrimary`, with a mutant.
