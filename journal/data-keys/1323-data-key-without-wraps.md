# A put was saved under a data key without a wrap

A model tester gave a company new credentials after a restore that it had not confirmed. Its put was saved, and could never be read. An owner's operator is authorized before the test for confirmation, but an unconfirmed company is no recipient, so an install with no wrap covered all recipients.

Revision 4 denies puts and installs in an unconfirmed owner's scopes, and every install without a wrap. A removed owner's scopes stay writable for their grantees. Before the switch, the client builds no install that lacks the owner's wrap, or, for a removed owner, any usable wrap. Its error names `heptad restore confirm`.

Tests: `TestC5UnconfirmedOwnerCannotPutOrInstall`, `TestInstallWithoutWrapOfOwnerIsNotBuilt`. Cost: one cached lookup per put in a restored cluster. Values that are already lost cannot be recovered.
