# A company's list omitted the keys of a grant that was replaced twice

A known issue of entries 1811 and 1921, found by reading and by a model tester.

**Symptom.** `LIST` and `SCAN` returned 200 without keys that were readable throughout, if their grant was narrowed and restored during the request, or widened between two pages of grants.

**Cause.** A denial and a list of grants were taken as one state. Two equal lists around a denial also look like a block.

**Fix.** Entry 1921 expected to need a new query, but R4 suffices: two equal answers with an equal last change have held in between.
`findReadableTargets` serves both routes. It drops a target only if its denial has held during a list of the grants inside it, or if the target's grants have not changed since before the denial. After eight checks it returns 503.
A grant can move to an earlier page only if its new scope contains the end of a page, so those scopes are targets too.
Grants on namespaces that the session cannot use are dropped together if two lists of namespaces around the list of grants are equal.

**Not taken.** Repeating the list of grants until all pages are unchanged. Every installation of a data key changes a page's last change, so a busy company would never get an answer. A denial's last change moves only with a withdrawal or unblock.

**Tests.** `TestListFollowsGrantThatIsReplacedTwice`, `TestListAndScanFollowGrantThatIsReplacedRepeatedly`, `TestListAndScanFollowGrantThatIsWidenedBetweenPages` and `TestListFailsIfAccessKeepsChanging` fail without the fix.

**Cost.** `LIST` reads permissions once more per namespace with only inner grants. A denied target costs two more such reads, and a namespace in which a page of grants ends is listed again.
The client has three more methods, which return an answer's last change. Subscriptions still use `listTargets`, and poll every 20 s.
