# `company reissue` failed without `keys/`

**Found by** a model tester (`operator1-12`), in the runbook's section for exactly that loss. `replace-wrapping-key` failed too.

**Cause and fix.** Nothing created the directory. Every command that opens a company with its root now does. It costs nothing.

**Test.** `TestReissueNeedsNoKeyDirectory`.
