# A partial replay hid spooled audit entries

**Found by** model testers, as a lead. In a package test, a replica held entries 1 to 20 and supplied none for index 20.

**Cause.** After a restart, the spool's entries and then the replayed ones went into one segment. A fetch takes a segment's last frame for its highest.
So if the replay ended below the spool's last entry, as when a snapshot overtakes it, the rest was never served. Other replicas could still supply it.

**Fix.** The log closes its segments after each copy from the spool. The opposite order, and a failed sync, already started a new segment.

**Cost.** One segment of the log for each segment of the spool.

**Test.** `TestPartialReplayHidesNoSpooledEntry` fails without the fix.
