# The driver refused a CSI volume just below 4 MiB (`agent-7`)

Found by a model tester.

**Cause.** The provider compared the values' bytes with gRPC's limit, which applies to the whole response.

**Fix.** It compares the encoded size, and says to split the volume. The provider cannot raise the driver's limit, so the manual now says that paths count.

**Test.** `testLargestVolume`.

**Cost.** None: those volumes never mounted with the driver's default.
