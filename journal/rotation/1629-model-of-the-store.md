# A model of the store found two bugs with two administrators

`TestInvariantsHoldWhileOperatorChangesStore` runs the decision and the steps against a model database and a versioned store. Between any two steps it loses a request or reply, kills the rotator, stops the database, fills the quota, requests a rotation or revocation, deletes or overwrites the key, or copies a version of the key, the record or both.
It requires that a published password logs in, the previous one lasts its period, an ended one never returns, no request is lost, and the rotator finishes once the faults end.
It has one rotator and never deletes the record; the older models cover those cases. The code that talks to the store is tested only end to end.

**The first bug.** The URL was rolled back to the other administrator, and a requested rotation changed the one in the record. After an interruption and an overwrite of the URL, no attempt could log in. The rotator had not kept the URL's password, and tried only the last publication of the other user.
It now retains the accepted password in that case, and tries every known password of both users.

**The second bug.** With an overwritten URL, a revocation let the accepted login select the user. It changed one administrator twice, and left the other's password valid. A revocation now follows only the record.

**Test.** The model failed after 244 and 566 cases, and passed 20,000 per policy after the fixes. `TestRevocationReachesBothAdministrators` and `TestAcceptedAdministratorIsRetained` fix the inputs.

**Cost.** More passwords may be tried after a change of the URL.
