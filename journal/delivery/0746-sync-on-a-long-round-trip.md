# `sync` on a round trip of 1.5 s

A model traced the reads of `sync` behind a proxy that delays each direction by 750 ms. An update took 12 to 15 s, and every one arrived. No document promises a time, so nothing was changed.

An update needs the hint and five reads in turn: the watch's page, the snapshot's point, the changes up to it, the values at that point, which has expired by then (R9), and the latest values.
That is 5.5 round trips, or 8.3 s. The rest was waiting: four of those reads each took two round trips, behind a read of the watch. A host sizes its window of frames by the TCP handshake, which
ends at the proxy, so it allowed one frame at a time (L1). A delay without a proxy was not measured.
