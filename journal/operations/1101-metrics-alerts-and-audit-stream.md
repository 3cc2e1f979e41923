# Request metrics, alerts and the audit stream

**Request metrics.** A replica observes one duration per frame, not per read, with the clock value that the job already has. An answer uses a cached
observer; only a refusal looks its labels up. The cost was not measured.

**Age of a backup.** A replica could export when it last served a checkpoint, but it cannot know that the file was saved, and forgets at a restart.
So `backup create --metrics-file` writes the time after a success.

**Prometheus 2.34, one run of 13 minutes at its default intervals**, on a development cluster with gateways and an agent, at a load average above 100 on 32 cores:

| Condition | Result |
|---|---|
| Healthy, 4 minutes | No alert fired; `HeptadSlowDisk` was pending on the shared disk. All 18 dashboard queries returned data |
| Three members paused for 0.4 s, 35 times, under load | No late answer was counted. The code that blamed a healthy relay went with the relays. A first attempt proved nothing, because its load used a mount that did not exist |
| Two members paused for 7 minutes | `HeptadNoSpareReplica` and `HeptadGatewayLinkDown` fired, and `HeptadMemberDisconnected` was pending. They and the late answers named only those two. `HeptadFrequentViewChanges` fired after the short pauses |
| An old time in the backup's metrics file | `HeptadBackupOverdue` fired |

The other alerts were not triggered, and the dashboard was not opened in Grafana.

**`audit --follow`** polls the verified change log. During an import of 100,000 keys in 3.5 s it printed 82,176 of them, and the rest within 1.5 s.
Streaming reads needs a position within a replica's open segments, which a fetch now returns whole. That, the merging of the members' records and denied writes are not built.
