# Open: the backlog of an outage is refused as an overload

**Found by** a model tester (gateway-4). After an outage of 31 s, hundreds of 768 writers with a timeout of 40 s got `ErrOverloaded`.

**Cause.** `recordFrame` takes the frame that spanned the outage for the time that an answer needs.

No fix has been tried. No test shows it yet: in the fixture of `clientcore`, 100 or 768 metadata writes of 16 KiB, with replies delayed for 31 s, were not refused.
