# A new grant kept wraps to a lost key

A model tester removed a company's grant, let it lose its wrapping key, and granted the namespace again. Values in an inner scope stayed unreadable. There, the grant sent wraps only if a wrap record was absent, and the records for the lost key were present.

A grant or unblock now computes each wrap of an inner scope and sends those that differ from the stored original. Taking the outer scope's flag instead would miss an unblock of a prefix's grantee, which sets no flag. For the namespace itself the flag is exact, so a company that was a recipient throughout is only checked for absent wraps.

Test: `TestGrantAndUnblockReplaceWrapsToLostKeyInInnerScopes`. Cost: a grant to a company that is already a recipient unwraps the data keys of the inner scopes. It therefore needs the owner's issuer if there are any, and without it is saved and exits with 6.
