# Comparing delivery with the change log

`TestFollowersAgreeWithChangeLog` commits random transactions that change one key twice, and replays the change log into a model. After each round it compares the agent's events and `SCAN`,
a CSI volume, the files of `sync` and the puts of `audit --follow` with that model. During a round the commands are paused, inner scopes appear, and the reader's widest grant changes.

It fails when the event's type is taken from later metadata again ([1515](../agent/1515-event-type-from-later-metadata.md)).
It has no expiry, restore or failed replica, and its seed is fixed. Three runs with random seeds, ten times the writes and a pause for the poll of access passed too.
