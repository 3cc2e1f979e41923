# Leaked connections locked everyone out of the agent

A model tester found it (connectors-7). After one workload left 16,384 idle connections, no other got an answer.

**Cause.** The listener stopped accepting at its limit, and idle connections stay for 5 minutes.

**Fix.** At the limit the agent closes the least recently used connection that has no request within a workload's budget, and logs that once a minute.
It cancels that connection's context first, so a request that has just arrived sends no write. The limit now stays below that of open files, where
`accept` would fail first.

**Cost.** A mutex per change of a connection's state. A client's idle connection can close early while another leaks.

**Test.** `TestLeakedConnectionsMakeRoomAndRequestsInProgressStay`.
