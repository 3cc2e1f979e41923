# Journal: Watches

Subscriptions and snapshots. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0040-watches](0040-watches.md) | Watches from hints and verified reads |
| [0085-cheaper-watches](0085-cheaper-watches.md) | 40,000 watchers beside the full load |
| [0175-watchers-of-a-busy-key](0175-watchers-of-a-busy-key.md) | Watchers of a busy key |
| [0244-watches-after-an-outage](0244-watches-after-an-outage.md) | A long outage ended watches that had missed nothing |
| [0303-watches-under-request-quota](0303-watches-under-request-quota.md) | Watches stopped under a request quota that they did not exceed |
| [0304-renewal-ends-watch](0304-renewal-ends-watch.md) | A renewal could end a watch with ErrDenied |
| [0312-watchers-in-an-overload](0312-watchers-in-an-overload.md) | Watchers lagged beside an overload of lists |
| [0340-incremental-snapshot-kept-expired-keys](0340-incremental-snapshot-kept-expired-keys.md) | An incremental snapshot kept expired keys |
| [0343-snapshot-beside-a-writer](0343-snapshot-beside-a-writer.md) | A snapshot failed beside a writer on a slow link |
| [0368-snapshot-timeout-on-a-slow-link](0368-snapshot-timeout-on-a-slow-link.md) | A snapshot's requests timed out behind one another |
| [0369-snapshot-beside-changing-keys](0369-snapshot-beside-changing-keys.md) | A snapshot never ended beside a writer of random keys |
| [0387-calls-from-callbacks](0387-calls-from-callbacks.md) | `Close` and `SetCredential` deadlocked in callbacks |
| [0471-subscription-floods](0471-subscription-floods.md) | Floods of subscription changes and unmarked lists were not paced |
| [0477-incremental-snapshot-while-log-time-stands](0477-incremental-snapshot-while-log-time-stands.md) | An incremental snapshot kept an expired key while log time stood |
| [0483-snapshots-beside-restarts](0483-snapshots-beside-restarts.md) | Snapshots took five times as long beside restarts |
| [0607-watch-exited-at-a-new-root](0607-watch-exited-at-a-new-root.md) | With `jwt_file`, `kv watch` exited while its company's root was replaced |
| [0840-lagging-watches](0840-lagging-watches.md) | Lagging watches |
| [0960-updates-of-open-reads](0960-updates-of-open-reads.md) | A key that is being written is read in one round trip |
| [0961-checks-of-idle-watches](0961-checks-of-idle-watches.md) | Checks of idle watches, and pacing by load |
| [1021-one-read-per-change](1021-one-read-per-change.md) | One read per change, and polls for delayed hints |
| [1245-watches-across-access-changes](1245-watches-across-access-changes.md) | Watches ended or repeated changes when access changed |
| [1417-pending-read-of-a-secret-watcher](1417-pending-read-of-a-secret-watcher.md) | A SecretWatcher's read ignored outages and Close |
| [1419-watches-behind-lists](1419-watches-behind-lists.md) | Open: lists of many sessions delay a host's watches |
| [1595-watches-behind-lists](1595-watches-behind-lists.md) | Skipped lists overtook the reads of watches |
| [2480-a-core-for-watches](2480-a-core-for-watches.md) | A core for a host's watches: bulk starts, shared cursors and gaps |
| [2481-subscriptions-without-pointers](2481-subscriptions-without-pointers.md) | Subscriptions without pointers, and checks of only those that changed |
| [2640-bulk-work-waits](2640-bulk-work-waits.md) | The start of a fleet's watches waits at the gateway, and checks omit subscriptions in transit |
| [2641-what-a-watch-costs](2641-what-a-watch-costs.md) | Watches without goroutines, and the times of the commands with 1 and 10,000 keys |
| [2840-a-failed-read-is-not-multiplied](2840-a-failed-read-is-not-multiplied.md) | A failed read of a watch is repeated one at a time, and reported only to the watches that are behind |
