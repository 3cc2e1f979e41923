# The rules revision is an integer with named features

**Problem.** A block header held two booleans, and "neither" meant the current build. With the constant at 3, a stored block of revision 2 decoded as 3, so the first change to execution would have changed confirmed results. A model reviewer found it by reading.

| Option | Result |
|---|---|
| A third boolean | Repeats the mistake at revision 4 |
| Compare integers at each site | Correct, but a site does not say which behavior it selects |
| An enum of features and a map to revisions | A lookup at each site of the execution path, and two lists to keep equal |
| **A feature is a constant whose value is its first revision** | One table, and one comparison per site |

The price of the last is that two features of one revision are equal, so a site with the wrong name of the right revision still works. Only a reader notices.

**The zero value is revision 0.** Every constructor now names `rules.Current`. One that forgets builds a block that all backups refuse, which is a visible failure.

**Check.** The 210 logs that v0.3.0 executed replay with equal results and records. With five features of revision 3 moved to revision 2, 25 of them failed.

**Open.** The decoder knows the fields of revision 3 in every revision. A crafted request in an earlier block could hold such a field number with another wire type, or be within a few bytes of the limit on the decoded size, and then replay to another code. It must be in a WAL's tail at the upgrade. Neither a client of any release nor a recorded log has one.
