# With replicas split 3 to 4, the last written keys cannot be read

**Found by** a model tester (`known-1`). **Open: no fix exists within R3 and K6.** The promises allow it, since more than f replicas cannot reach the others.

Three members have executed a write and four have not, and the client reaches all seven.

- It cannot return the old value. Two of the four may be liars that signed the receipt with the three, and then the write is saved.
- It cannot return the new value. One of the three may be a liar, which with the four gives the next reader a quorum for the old value, so reads would go back in time.

Only carrying the block across the split would settle it, and a certificate that a client relays must not make a replica execute (K6).

Other keys are read, but their frames can wait up to 1 s behind such a read. That was not changed, for lack of time.

`TestLastWrittenKeyIsReadableWhileReplicasAreSplit` is expected to fail.
