# A device login sent no PKCE challenge

**Found by** a model tester (`user-9`), with a mock. Keycloak applies an application's PKCE requirement to the device flow (its issue 9710), so `heptad login --device` failed there.

**Fix.** The device flow always sends a challenge and its verifier, as the browser flow does. A provider that does not know them ignores them.

**Cost.** None. No real provider was tested.

**Test.** The mock provider now requires PKCE of a device, so `TestDeviceFlowPollsWithClientSecretUntilApproval` fails without the fix.
