# A new root reinstated a replaced wrapping key

**Found by** a model tester (`fixes1-3`). A company replaced its wrapping key while its new root awaited approvals, and the decision published the earlier key again.

**Cause.** `create-root` certified the key of that moment, and the check of 236 applies only under the same root.

**Fix.** `create-root` generates a wrapping key, so its description names no earlier one. The key has a file of its own, so copying the new directory replaces no key. The issuer and `install-files` read it beside the first.

**Rejected.** Execution could refuse a description with a key that was once replaced. But a thief of the old root sees the proposal, and could publish and replace that key to block the new root for good.

**Cost.** A proposal that an earlier release created still names the earlier key.

**Test.** `TestNewRootBringsNewWrappingKeyBesideThePrevious`.
