# A connected client never learned a new member list

**Found by** a model tester (`leads-1`). With four of its seven known voters left, an idle client and an issuer failed every read, although the new list had a quorum.

**Cause.** A replica sent the steps only after a message, and a host sends nothing without a quorum of connections.

**Fix.** A replica sends them on every authenticated connection within a tick of starting the list. So idle clients also follow before the old voters leave.

**Cost.** One binding per connection at each change of the list, after which all hosts reconnect at about the same time.

**Test.** `TestR7IdleConnectionIsToldOfNewMemberListOnce` fails without the fix.
