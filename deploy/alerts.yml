# Prometheus alert rules for one company. They expect the scrape jobs heptad-replica, heptad-issuer, heptad-gateway, heptad-agent and heptad-rotator.
# The scrape interval must be at most 1 minute. With scrape and evaluation intervals of 5 s, a lying member is named within 30 s.
groups:
  - name: heptad
    rules:
      - alert: HeptadProcessDown
        expr: up{job=~"heptad-(replica|issuer|gateway|agent|rotator)"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The process does not answer scrapes."
          runbook: docs/operations/alerts.md#heptadprocessdown
      - alert: HeptadReplicaNotReady
        expr: heptad_replica_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The replica counts as a fault. /readyz gives the reason."
          runbook: docs/operations/alerts.md#heptadreplicanotready
      - alert: HeptadNoQuorum
        expr: heptad_replica_voting_peers + 1 < heptad_replica_quorum_size
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The replica reaches fewer members than a quorum."
          runbook: docs/operations/alerts.md#heptadnoquorum
      - alert: HeptadNoSpareReplica
        expr: heptad_replica_voting_peers + 1 == heptad_replica_quorum_size
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more fault stops the cluster."
          runbook: docs/operations/alerts.md#heptadnosparereplica
      - alert: HeptadLogStalled
        expr: changes(heptad_replica_executed_sequence[3m]) == 0 and count_over_time(heptad_replica_executed_sequence[3m]) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No block was executed, although even an idle cluster keeps ordering empty ones."
          runbook: docs/operations/alerts.md#heptadlogstalled
      - alert: HeptadFrequentViewChanges
        expr: delta(heptad_replica_view[10m]) > 20
        labels: {severity: warning}
        annotations:
          summary: "The primary keeps changing. Check disk and network latency."
          runbook: docs/operations/alerts.md#heptadfrequentviewchanges
      - alert: HeptadMemberDisconnected
        expr: heptad_replica_member_connected == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is not connected."
          runbook: docs/operations/alerts.md#heptadmemberdisconnected
      - alert: HeptadEquivocation
        expr: heptad_replica_member_equivocated == 1
        labels: {severity: critical}
        annotations:
          summary: "A key of {{ $labels.member }} signed conflicting proposals. Treat its host as taken over."
          runbook: docs/operations/alerts.md#heptadequivocation
      - alert: HeptadProposalAgainstCompany
        expr: heptad_replica_proposals_against_company > 0
        labels: {severity: warning}
        annotations:
          summary: "Other companies propose to suspend, remove or change yours. `heptad status` shows the proposal."
          runbook: docs/operations/alerts.md#heptadproposalagainstcompany
      - alert: HeptadMemberLying
        # increase() misses what an agent counted before its first scrape, which the second term covers.
        expr: |
          count by (member) (
            increase(heptad_agent_member_false_answers_total[10m]) > 0
            or (heptad_agent_member_false_answers_total > 0 unless last_over_time(heptad_agent_member_false_answers_total[1h] offset 10m))
          )
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} gave your agents provably false answers. Treat its host as taken over."
          runbook: docs/operations/alerts.md#heptadmemberlying
      - alert: HeptadMemberLate
        expr: count by (member) (increase(heptad_agent_member_late_answers_total[3m]) > 5) > scalar(count(heptad_agent_last_member_check_timestamp_seconds)) / 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps leaving the requests of most agents unanswered. It may be slow, and need not be malicious."
          runbook: docs/operations/alerts.md#heptadmemberlate
      - alert: HeptadMemberSlow
        expr: >-
          quantile_over_time(0.5, heptad_replica_member_link_delay_seconds[3m])
          + quantile_over_time(0.5, heptad_replica_member_disk_latency_seconds[3m]) >= 0.1
          and heptad_replica_member_connected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The network, processor or disk of {{ $labels.member }} delays its votes by over 100 ms."
          runbook: docs/operations/alerts.md#heptadmemberslow
      - alert: HeptadSlowWrites
        expr: >-
          sum by (instance) (increase(heptad_replica_request_duration_seconds_bucket{kind="write", outcome="ok", le="0.3"}[5m])) + 10
          < 0.95 * sum by (instance) (increase(heptad_replica_request_duration_seconds_count{kind="write", outcome="ok"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of writes take over 300 ms at this replica."
          runbook: docs/operations/alerts.md#heptadslowwrites
      - alert: HeptadSlowReads
        expr: >-
          sum by (instance) (increase(heptad_agent_request_duration_seconds_bucket{method="get", code="200", le="0.15"}[5m])) + 10
          < 0.95 * sum by (instance) (increase(heptad_agent_request_duration_seconds_count{method="get", code="200"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of this agent's reads take over 150 ms."
          runbook: docs/operations/alerts.md#heptadslowreads
      - alert: HeptadRevocationDeferred
        expr: heptad_replica_member_revocation_deferred == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A revoked key of {{ $labels.member }} is still valid, because an earlier release deferred that. Repeat heptad member revoke."
          runbook: docs/operations/alerts.md#heptadrevocationdeferred
      - alert: HeptadMemberAwaitsKey
        expr: heptad_replica_member_awaits_key == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has installed no keys since its last one was revoked. Check its replica and issuers."
          runbook: docs/operations/alerts.md#heptadmemberawaitskey
      - alert: HeptadKeyOverdue
        expr: heptad_replica_member_key_overdue == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The keys of {{ $labels.member }} are older than two rotation intervals."
          runbook: docs/operations/alerts.md#heptadkeyoverdue
      - alert: HeptadClockSkew
        expr: abs(heptad_replica_member_clock_offset_seconds) > ignoring (member) group_left heptad_replica_max_clock_skew_seconds / 4
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.member }} differs from this replica's. If all members differ, this replica's is wrong."
          runbook: docs/operations/alerts.md#heptadclockskew
      - alert: HeptadIssuerUnreachable
        expr: heptad_replica_issuer_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The replica cannot restart, and stops serving when its certificates expire."
          runbook: docs/operations/alerts.md#heptadissuerunreachable
      - alert: HeptadCertificateExpiring
        expr: heptad_replica_certificate_expiry_timestamp_seconds - time() < heptad_replica_rotation_interval_seconds * 0.75
        labels: {severity: critical}
        annotations:
          summary: "A key rotation is late."
          runbook: docs/operations/alerts.md#heptadcertificateexpiring
      - alert: HeptadDiskFull
        expr: heptad_replica_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The replica does not vote until there is space."
          runbook: docs/operations/alerts.md#heptaddiskfull
      - alert: HeptadStateDamageFound
        # Damage that a start finds precedes the first scrape, so it need not show as an increase.
        expr: >-
          increase(heptad_replica_state_damage_total[1h]) > 0 or increase(heptad_replica_index_repairs_total[1h]) > 0
          or (heptad_replica_state_damage_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "The disk has damaged the replica's data. The replica repairs it; check the disk."
          runbook: docs/operations/alerts.md#heptadstatedamagefound
      - alert: HeptadStateNotRepaired
        expr: heptad_replica_state_damaged == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The replica cannot repair its state. Check its peers and its disk space."
          runbook: docs/operations/alerts.md#heptadstatenotrepaired
      - alert: HeptadSlowDisk
        expr: histogram_quantile(0.99, rate(heptad_replica_wal_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "WAL syncs take over 100 ms."
          runbook: docs/operations/alerts.md#heptadslowdisk
      - alert: HeptadAuditReadsDeleted
        expr: increase(heptad_replica_audit_unexported_bytes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The read audit log deleted records before their export."
          runbook: docs/operations/alerts.md#heptadauditreadsdeleted
      - alert: HeptadQuotaNearlyUsed
        expr: heptad_replica_quota_used / heptad_replica_quota_limit > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Your company uses over 90% of its quota of {{ $labels.resource }}."
          runbook: docs/operations/alerts.md#heptadquotanearlyused
      - alert: HeptadReplicaAlarm
        expr: heptad_replica_alarms > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "heptad status shows the alarm."
          runbook: docs/operations/alerts.md#heptadreplicaalarm
      - alert: HeptadIssuerCallsFailing
        expr: rate(heptad_issuer_calls_total{outcome="unavailable"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The issuer cannot complete {{ $labels.call }} calls."
          runbook: docs/operations/alerts.md#heptadissuercallsfailing
      - alert: HeptadAuthorityExpiring
        expr: heptad_issuer_authority_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Run heptad company reissue --keep-previous with the offline root."
          runbook: docs/operations/alerts.md#heptadauthorityexpiring
      - alert: HeptadEscrowRequest
        expr: heptad_issuer_escrow_unanswered_requests > 0
        labels: {severity: warning}
        annotations:
          summary: "A request for an escrowed secret awaits your company's vote. Run heptad escrow list."
          runbook: docs/operations/alerts.md#heptadescrowrequest
      - alert: HeptadEscrowWeakened
        expr: heptad_issuer_escrow_weakened_secrets > 0
        labels: {severity: warning}
        annotations:
          summary: "A share of an escrowed secret is lost, or a removed company has one. heptad escrow list names it."
          runbook: docs/operations/alerts.md#heptadescrowweakened
      - alert: HeptadGatewayLinkDown
        expr: heptad_gateway_member_linked == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway has no link to {{ $labels.member }}. If it has none at all, its credential may be revoked."
          runbook: docs/operations/alerts.md#heptadgatewaylinkdown
      - alert: HeptadGatewayCertificateExpiring
        expr: heptad_gateway_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Run heptad company create-gateway with the offline root, and replace credential.pem."
          runbook: docs/operations/alerts.md#heptadgatewaycertificateexpiring
  - name: heptad-rotator
    rules:
      - alert: HeptadRotationOverdue
        expr: heptad_rotator_overdue_seconds > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.engine }} rotation is overdue. heptad rotator status names the key and its last error."
          runbook: docs/operations/alerts.md#heptadrotationoverdue
  - name: heptad-backup
    rules:
      - alert: HeptadBackupOverdue
        expr: time() - max(heptad_backup_timestamp_seconds) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The last backup is older than 26 hours."
          runbook: docs/operations/alerts.md#heptadbackupoverdue
