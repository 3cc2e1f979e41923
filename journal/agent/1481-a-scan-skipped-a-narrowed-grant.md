# A scan skipped a narrowed grant

A model tester replaced a grant on a namespace by one on a prefix during a `SCAN` of the company's mount. The response was 200 and lacked keys that were readable throughout.

`iterateCompany` read its targets once and skipped each denied one. It now reads the grants inside a denied target again, and continues with those. A refused certificate fails that read, and so the request.

Test: `TestScanFollowsGrantThatIsNarrowedMeanwhile`.

Cost: one list of grants for each denied target, such as a namespace in which the identity may only write. A grant that is widened again between the denial and that read is still missed.
