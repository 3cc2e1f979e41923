# A put used a data key of a deleted namespace

A model tester delayed a put while its namespace was deleted, created again and granted to another company. The put was saved under a retained data key of the deleted namespace, of which the grantee had no wrap. The grant had sent none, because a scope without a current key counted as having no keys.

Under revision 4, a new scope records the highest version of the deleted ones. It rejects a put under those as stale, which the client repeats, and does not list them, so its grantees get no data key of the deleted namespace. Before the switch, a grant checks the stored versions for absent wraps whatever the record's flags say, and `access diff` reports one (entry 1473). That also covers the grants that come with the creation of a namespace.

Tests: `TestScopeUsesNoDataKeyOfDeletedScope`, `TestPutUnderKeyOfDeletedNamespaceIsReadableBeforeSwitch`. Cost: up to two more reads per grant on a namespace. Before the switch, a grantee of a namespace that is created again within 15 minutes gets the deleted one's retained keys, as it already did after the first put.
