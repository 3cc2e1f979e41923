# Telling Vault's clients of a change

A Vault Agent template took 267 s to update, because it rereads a secret without a lease after about 90% of five minutes.

## Polling

Its template library uses `lease_duration` whenever that is positive, and for a static role `ttl` plus a second. So the agent now sends both, by default at most 10 s.

| Option | Result |
|---|---|
| A lease only on rotated keys | A secret that a person replaces would still take minutes |
| A lease on every key | Chosen. It overrides a shorter `static_secret_render_interval` too, and multiplies such a client's reads by 30. `--poll-interval 0` removes it |
| `ttl` as the exact time until the next rotation | After a breach, a client would keep a revoked password for up to a period |

## Events

Vault's subscription names no path, and a watch needs a namespace or a prefix. So a subscription lists what its identity may use, watches each part, and lists again every 20 s.
A new watch starts from the position before the previous list, so a change between a grant and its discovery is delivered. Closing the connection instead would have ended `vault events subscribe` at each new namespace.

A change carries a native version, and Vault's numbers restart after a purge. Each batch therefore reads the metadata of its keys, 64 at a time. A transaction of 500 keys takes 85 ms to its last event, and one key 20 ms, at a load average of 50.
