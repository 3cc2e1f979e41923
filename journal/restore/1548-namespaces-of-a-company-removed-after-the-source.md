# A restore closes the namespaces of a company that was removed after the source

**Found by** a model tester (`restore-2`). Its grantees were denied after the restore, and no command had said so.

**Cause.** The company is unconfirmed, and a removed company cannot confirm.

**Decision.** The denial stays. Between the source and its removal, the company may have ended any of those grants, and only its root can say so. A confirmation by q other companies would widen access.
`apply` and its dry run name the company, and the reference gives the way back: it returns, confirms, and can be removed again.

**Not built.** A voter could relay the removed root's statement. That needs two new commands and a rules revision, and the same cooperation of that company as its return.
