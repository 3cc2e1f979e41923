# A host with only single calls never left silent gateways

## Problem

Under independent requests, all four cases of `TestReplicaWithLostDataCatchesUpBeforeItVotesOrAnswers` failed. Two replicas are killed and four paused, and the test asks the seventh for its status. For 30 s it got "no reply".

A call to one member accuses no gateway, since the member alone may be silent. So the host kept its paused current gateway and its paused standby, and never reached the seventh replica's embedded one.
The old path had a rule for this: such a request failed only once the member's own gateway had failed too.

## Options

| Option | Result |
|---|---|
| Dial the called member's embedded gateway | Not built. It needs a third connection, or one dial per member for a status of all |
| Replace only a silent standby | Not built. Every call would still need a copy from the budget, and so would the handshake with a restarted member |
| Ask both gateways which members they reach, and replace one that does not answer within 1 s | Chosen. A correct gateway answers at once whatever its members do, and the question is sent only while such a call is late |

All four cases pass, in 12 to 19 s each.
