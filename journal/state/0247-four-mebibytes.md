# `GetMany` refused values that totaled 4 MiB

**Found by** a model tester (`leads-15`). Four values of 1 MiB exceeded the limit.

**Cause.** The limit of a result also counted encryption, versions and framing.

**Fix.** A result may have 1 KiB more for each of its 256 keys. Custom metadata counts with the values, and the documents now say so.

**Cost.** A result can be 6% larger.

**Test.** `TestGetManyReadsValuesThatTotalFourMiB`.
