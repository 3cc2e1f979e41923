# An upgrade of the released binary

**Problem.** The rolling upgrade test compiles both builds from one source, so it cannot detect an ungated change of execution.

**Test.** With `-released-binary`, `TestReleasedClusterUpgradesUnderLoad` lets v0.4.0 found a cluster, and upgrades one company at a time under load. With three and four upgraded, every quorum has both builds.
`testdata/operations.sh` then runs about 50 commands, and all seven state digests must be equal. It runs again after the protocol switch, with the released client. No mutant has checked this test yet.

**Not done.** v0.4.0 has no stored fixtures, and `make fixtures` can still overwrite `format-1`. A recording of that release's state tests held 296 logs but no query, for an unknown reason, and was dropped.
