# The agent closed connections before their writes had an outcome

A model tester found it (leads-6). On SIGTERM without a quorum, callers got no response, and some of their writes took effect.

**Cause.** The HTTP server was closed before the client, so the handlers ended after their connections.

**Fix.** After the 5 s of grace, the agent cancels the requests and closes the client, and then waits up to 2 s for the responses: 424 for a sent
write, and 503 for the others. A closed client otherwise means an invalid token, which would have been a false 403. The reconnection after a restore
takes the same path.

**Cost.** A shutdown can take 2 s longer.

**Test.** `TestAgent/ShutdownAnswersEveryRequest`.
