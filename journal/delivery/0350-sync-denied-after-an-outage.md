# With `jwt_file`, `sync` exited as denied after an outage

A model tester found it (connectors-11). A read that began before its certificate's expiry and was answered after it ended `sync` with status 5.

**Cause.** The session checked the expiry only before it sent a read.

**Fix.** It has the same cause as leads-4, and the same fix: `renewer.runAdmitted` logs in again after "not admitted" and repeats the read. A
snapshot's first frame goes through it too. The tester's script passes.

**Cost.** None beyond that fix.

**Test.** `TestReadThatOutlastsItsCertificateInAnOutageSucceeds`.
