# An upgrade of the released binary

**Problem.** The rolling upgrade test compiles both builds from one source, so it cannot detect an ungated change of execution.

**Test.** With `-released-binary`, `TestReleasedClusterUpgradesUnderLoad` lets v0.4.0 found a cluster, and upgrades one company at a time under load. With three and four upgraded, every quorum has both builds.
`testdata/operations.sh` then runs about 50 commands, and all seven state digests must be equal. It runs again after the protocol switch, with the released client. No mutant has checked this test yet.

**Fixtures.** v0.4.0's binary ran the same script on five companies, which were then killed. `released-4` has one company's directory, a backup and a receipt, with results and digests that v0.4.0's code computed.
`released-4-restore` restores that backup with four approvals. `make fixtures` no longer replaces a directory.

**Not done.** No query answers are stored. A recording of that release's state tests held 296 logs but no query, for an unknown reason, and was dropped.
