# A lying relay multiplied a company's request rate

**Found by** a model tester (`liars-5`). At a quarter of the quota, reads and puts failed with `ErrRateLimited` on hosts whose relay used each ticket six times.

**Cause.** Each evaluation of a frame was charged. Liars could do the same to a direct frame, because each false floor causes another round.

**Fix.** A member records which reads of a frame it has charged, and neither charges nor refuses those again. It is one bit per read, and not one per frame, because a client could otherwise pay for one read and get the others free.

**Cost.** 4 KiB per connection, and one more lock per read. A client can have a read evaluated six times for one charge.

**Test.** `TestEachReadOfRepeatedFrameIsChargedOnce` fails without the fix.
