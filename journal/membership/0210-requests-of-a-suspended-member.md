# A suspended member had requests ordered

**Found** by a model tester (`consensus-4`). A suspended replica forwarded 40 MiB/s into every WAL.

**Cause and fix.** `Forward` checked only that the sender is a voter, and `OwnRequest` only that it is not removed. Both now check the suspension. Of the other messages,
votes need a key, statuses are not counted, fetches are allowed (K3), and lapse reports are [211](../consensus/0211-lapse-reports.md).

**Cost.** None.

**Test.** `TestK3SuspendedMemberGetsNoRequestOrdered`.
