# Journal: Operations

Set-up, health checks and releases. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0044-operations](0044-operations.md) | Genesis signatures, health checks and shutdown |
| [0087-release](0087-release.md) | Release archives and installation |
| [0205-health-from-progress](0205-health-from-progress.md) | Health checks passed for replicas with hung disks |
| [0265-output-that-replaces-a-key](0265-output-that-replaces-a-key.md) | `restore plan` and `restore approve` replaced any file |
| [0415-install-files-failed-halfway](0415-install-files-failed-halfway.md) | `install-files` renamed the host's wrapping key and then failed |
| [0458-status-with-a-future-certificate](0458-status-with-a-future-certificate.md) | `status` never replaced a certificate from the future |
| [0551-install-files-omitted-key-sets](0551-install-files-omitted-key-sets.md) | A rebuilt issuer lacked its `jwks_file` |
| [0626-copied-trust-file-named-its-sender](0626-copied-trust-file-named-its-sender.md) | A copied trust file named its sender, and JWT logins failed |
| [0722-killed-writes-left-keys-in-temporary-files](0722-killed-writes-left-keys-in-temporary-files.md) | A killed write left a private key in a hidden file for good |
| [0870-fixtures-of-v0.3.0](0870-fixtures-of-v0.3.0.md) | Fixtures of v0.3.0 |
| [1092-chart-and-reloading](1092-chart-and-reloading.md) | The chart, its volumes, and SIGHUP |
| [1100-rolling-upgrades](1100-rolling-upgrades.md) | Rolling upgrades |
| [1101-metrics-alerts-and-audit-stream](1101-metrics-alerts-and-audit-stream.md) | Request metrics, alerts and the audit stream |
| [1261-alerts-under-faults](1261-alerts-under-faults.md) | Every alert under its fault, and gateway latency |
| [1270-release-check-of-v0.4.0](1270-release-check-of-v0.4.0.md) | Checking the manual and the upgrades for v0.4.0 |
| [1371-upgrade-of-the-released-binary](1371-upgrade-of-the-released-binary.md) | An upgrade of the released binary |
| [1639-reload-ended-a-server](1639-reload-ended-a-server.md) | A reload ended an issuer without its KMS, and a rotator with a mistyped file name |
| [1642-issuer-ready-under-a-replaced-root](1642-issuer-ready-under-a-replaced-root.md) | An issuer stayed ready after its company's root was replaced |
| [1778-reload-ended-a-server](1778-reload-ended-a-server.md) | A reload could end the agent, the rotator or a replica |
| [1831-silent-connections-failed-probes](1831-silent-connections-failed-probes.md) | Silent connections failed a server's liveness probes |
| [1789-reload-with-a-foreign-enrollment-credential](1789-reload-with-a-foreign-enrollment-credential.md) | A reload with a foreign enrollment credential stopped a replica |
| [2282-blocked-output-and-log-floods](2282-blocked-output-and-log-floods.md) | A blocked output stopped `sync`, and a full disk flooded an issuer's log |
| [2940-protocol-version-1-accepts-few-writes](2940-protocol-version-1-accepts-few-writes.md) | Under protocol version 1, a cluster accepts only what cannot wait for the switch |
| [2410-slow-members](2410-slow-members.md) | How `status` and the alerts name the members that delay the quorum |
| [2981-test-of-protocol-version-1](2981-test-of-protocol-version-1.md) | A test of the refusals under protocol version 1 and of the way back, with the released programs |
| [3141-what-the-manual-omits](3141-what-the-manual-omits.md) | Which content left the manual and the changelog, and where it is |
