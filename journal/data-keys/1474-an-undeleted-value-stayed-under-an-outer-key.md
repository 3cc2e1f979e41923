# An undeleted value stayed under an outer key

A model tester undeleted a value from before a prefix's first grant, once while the issuer was down and once as a writer without `read`. The copy under the prefix's data key is a second write, which failed with a warning. A repeated undelete changed nothing and so named no scope, and nothing else showed the value.

After an undelete that changes nothing, the client now reads the key's innermost scope and makes the copy. `access diff` finds such values by their scope (entry 1473), and `apply` copies them. The undelete itself still succeeds with a warning: it is saved, and a caller that repeated its whole transaction after an error could apply the other operations twice.

The cluster does not record who undeleted a value, so `apply` also gives the grantee one that it has undeleted itself, as a repeated grant always did. The guide says to destroy a value that the grantee must never get.

Test: `TestUndeletedValueIsReportedAndRepaired`. Cost: one read after an undelete without effect, and another in a prefix with its own data keys.
