# Rolling upgrades

**Problem.** A build proposed and accepted only its own rules revision, stamped its data directory with it, and offered one ALPN name. So every release
needed a full stop, and none could be undone. `proposal protocol` existed, but selected nothing.

## Rules

| Option | Result |
|---|---|
| Make the switch a barrier, with the revision in the epoch record | Not built: it changes a signed, stored format |
| Switch once q replicas report support | Not built: it ends the way back without anyone's decision |
| Let the existing protocol version select the revision | Chosen: no new state |

An approval is a membership command, and such a block has no child before it is executed (O3). Every other block passes its revision to its child.
So a backup knows the revision of a proposal even while its execution lags. Queries use the revision of the state that they read, or correct
replicas of two builds would outvote each other.

The check in `Execute` was not enough: an earlier build cannot decode the blocks after the switch, so it would never execute one. It now stops after
the switch, or when f+1 members report one. WAL replay took such a block for corruption and would have moved the directory aside; it now exits.
A later run of the test found a second such path: the check that the state reaches the WAL took those blocks for missing, and started a rebuild that never ended.

## Wire

A server can select only an ALPN name that the dialer offered, and a TLS alert has no text. Dialers therefore offer two names that mean "too old".

## Test

`TestRollingUpgradeFailsNoRequest` compiles a build with one further revision and wire version through `go build -overlay`, so none of it is in `heptad`.
Under load it upgrades seven companies in turn, takes one back, and switches. Its first run saved 1,082 writes without a failed request, in 44 s at a load
average of about 150 on 32 cores. That wire version changes no message.

**Open.** Execution uses `crypto/x509`, so builds of different Go versions are not known to agree.
