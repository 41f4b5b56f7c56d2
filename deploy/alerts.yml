# Prometheus rules for one cluster, scraped as job="lockledger".
# docs/operations.md says what to do. Test with: promtool test rules alerts_test.yml
groups:
  - name: lockledger
    rules:
      - alert: ShardDown
        expr: sum by (shard) (lockledger_ready{role="witness"}) < max by (shard) (lockledger_quorum)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} grants nothing. `lockledger status` says why.

      - alert: NoWitnessReports
        expr: absent(lockledger_ready{role="witness"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No witness is running, or Prometheus reaches none.

      # ShardDown cannot fire for a shard that no witness speaks of.
      - alert: ShardHasNoWitness
        expr: max(lockledger_shards) - count(count by (shard) (lockledger_ready{role="witness"})) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No witness reports for {{ $value }} of the shards. `lockledger status` names them.

      - alert: ShardSlow
        expr: max by (shard) (lockledger_round_seconds) > 0.25
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A round in shard {{ $labels.shard }} takes over 250 ms.

      # Commands come and go between two scrapes, and show only in the count of their frames.
      - alert: LeaderHasNoClients
        expr: |
          max by (shard) (lockledger_clients and lockledger_leading == 1) == 0
            and max by (shard) (rate(lockledger_tickets_total[2m])) > 1
            unless max by (shard) (rate(lockledger_direct_frames_total[2m]) and lockledger_leading == 1) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Clients of shard {{ $labels.shard }} cannot reach its leader, and take the slow way through the witnesses.

      - alert: DiskHangs
        expr: max by (node) (lockledger_log_writing_seconds) > 5
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has waited over 5 s for one write."

      - alert: MemoryAlmostFull
        expr: lockledger_memory_limit_bytes * 0.8 < on (job, instance) group_left process_resident_memory_bytes
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} uses over 80% of its memory. Every node of its shards holds the same records."

      - alert: ShardAlmostFull
        expr: max by (node) (lockledger_data_bytes / lockledger_data_limit_bytes) > 0.8
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} holds over 80% of the data that its memory or disk allows. `lockledger status` says which."

      - alert: ShardFull
        expr: max by (shard) (lockledger_full) == 1
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} refuses new records, Once ids and longer values.

      - alert: LongWait
        expr: max by (shard, holder) (lockledger_longest_stall_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: Session {{ $labels.holder }} has kept others waiting for over a minute. `lockledger locks` shows the record.

      # A witness that lags, or that needs every peer that it hears, is no spare.
      - alert: NoSpareWitness
        expr: >
          sum by (shard) (lockledger_ready{role="witness"}) >= max by (shard) (lockledger_quorum)
          unless sum by (shard) (
            lockledger_ready{role="witness"}
            unless on (node, shard) (lockledger_lag_seconds > 0.2 or lockledger_witnesses_heard <= on (node, shard) lockledger_quorum)
          ) > max by (shard) (lockledger_quorum)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} stops if one more witness fails.

      - alert: CoordinatorCheated
        expr: max by (coordinator) (lockledger_coordinator_cheated) == 1
        labels: {severity: page}
        annotations:
          summary: Evidence stands against {{ $labels.coordinator }}. See `lockledger evidence list`.

      - alert: DiskAlmostFull
        expr: min by (node) (lockledger_disk_free_bytes) < 4 * 2^30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has under 4 GiB free, and stops when it cannot write."

      - alert: InodesAlmostGone
        expr: min by (instance) (lockledger_disk_free_inodes or lockledger_archive_disk_free_inodes) < 1000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 1,000 inodes free, and stops when it cannot make a file. See `df -i`."

      - alert: NodeDown
        expr: up{job="lockledger"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: NodeNotReady
        expr: min by (node) (lockledger_ready) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is cut off or cannot catch up. Its /readyz says which."

      - alert: WitnessIsNoSpare
        expr: max by (node) (quantile_over_time(0.5, lockledger_lag_seconds[1m])) > 0.2
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is slower than the other witnesses, so grants would wait if it were needed."

      - alert: ClockRateDiffers
        expr: max by (node) (lockledger_clock_drift_ratio) > 0.01
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clocks of {{ $labels.node }} and a peer run at different rates. `lockledger status` says which is off."

      - alert: MarkerLost
        expr: max by (node) (lockledger_marker_lost) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot write to /dev/shm, so a restart will count as a reboot."

      # By most witnesses' word, since fewer elect nobody, and the provider's own ports may be out of reach.
      - alert: NoStandbyCoordinator
        expr: sum by (shard) (avg by (shard, coordinator) (lockledger_coordinator_up) > bool 0.5) < 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Shard {{ $labels.shard }} has no coordinator to fail over to.

      - alert: LeaderKeepsChanging
        # The upper 32 bits are the cluster file's version, and the count starts again with each.
        # Each node counts for itself, up to 10 a minute, since one that catches up passes many old epochs at once.
        expr: >
          max by (shard) (sum_over_time(
            clamp(lockledger_epoch % 2^32 - (lockledger_epoch offset 1m > 0) % 2^32, 0, 10)[10m:1m]
          )) > 20
        labels: {severity: ticket}
        annotations:
          summary: Shard {{ $labels.shard }} keeps changing epoch. The witnesses' logs give their complaints.

      - alert: SlowDisk
        expr: histogram_quantile(0.99, sum by (node, le) (rate(lockledger_log_sync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} takes over 50 ms for one sync in a hundred."

      # Witnesses keep ten minutes of log at most, and less under load.
      - alert: ArchiveBehind
        expr: min by (shard) (lockledger_archive_lag_seconds) > 90 or absent(lockledger_archive_lag_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The log is not being archived, and the witnesses will soon drop it.

      - alert: ArchiveDiskAlmostFull
        expr: min by (instance) (lockledger_archive_disk_free_bytes) < 4 * 2^30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive on {{ $labels.instance }} has under 4 GiB free. Give it room, or drop old log with --keep or --size.

      # At the peak the log fills 4 GiB in minutes, so this gives the time to add a disk.
      - alert: ArchiveDiskFilling
        expr: min by (instance) (predict_linear(lockledger_archive_disk_free_bytes[6h], 24 * 3600)) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: At this rate the archive's disk on {{ $labels.instance }} fills within a day, unless --keep or --size ends its growth first.

      - alert: ArchiveHasAGap
        # The second half is for an archive that was away for over an hour.
        expr: >
          delta(lockledger_archive_gaps[1h]) > 0
          or lockledger_archive_gaps > last_over_time(lockledger_archive_gaps[30d] offset 1h)
        labels: {severity: ticket}
        annotations:
          summary: The archive has missed log of shard {{ $labels.shard }}. Take a backup, since no restore can cross the gap.

  # These are silent if no agent is scraped. docs/agent.md says what to do.
  - name: lockledger-agents
    rules:
      # A target that has been an agent in the last day counts as one, until it leaves Prometheus's list.
      - record: instance:lockledger_agent:serving
        expr: |
          max by (instance) (lockledger_agent_ready)
            or 0 * max by (instance) (up and on (instance) present_over_time(lockledger_agent_ready[1d]))

      - alert: NoAgentServes
        expr: max(instance:lockledger_agent:serving) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Every agent is down or not ready, so their workers get no locks.

      - alert: AgentFoundEvidence
        expr: increase(lockledger_agent_evidence_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: The agent on {{ $labels.instance }} has found evidence against a node. Its log names the file.

      - alert: AgentDown
        expr: instance:lockledger_agent:serving == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The agent on {{ $labels.instance }} is down or not ready. If it runs, its /readyz says why.

      - alert: AgentRefusesCalls
        expr: |
          sum by (instance) (rate(lockledger_agent_calls_total{code="unavailable"}[2m]))
            > 0.01 * sum by (instance) (rate(lockledger_agent_calls_total[2m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The agent on {{ $labels.instance }} answers over 1% of its calls as unavailable.

      - alert: AgentAlmostFull
        expr: lockledger_agent_open_grants > 0.8 * lockledger_agent_max_grants
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The agent on {{ $labels.instance }} has over 80% of its --max-grants open.

      # Streams may take three quarters of the files, and a failed agent's workers need room at the others.
      - alert: AgentShortOfFiles
        expr: lockledger_agent_streams > on (job, instance) 0.5 * process_max_fds
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Streams take over half of the open files of the agent on {{ $labels.instance }}.

      - alert: WorkersLeaveGrants
        expr: increase(lockledger_agent_lapsed_grants_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Workers of the agent on {{ $labels.instance }} keep dying or hanging while they hold locks.

  # These are silent unless an archive has --book or --size.
  - name: lockledger-books
    rules:
      - alert: BookBehind
        expr: lockledger_archive_book_lag_seconds > 300
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The book on {{ $labels.instance }} lacks log of shard {{ $labels.shard }}. Statements and jobs fail, and the archive drops no log from there on.

      - alert: ArchiveOverItsSize
        expr: sum by (instance) (lockledger_archive_bytes) > max by (instance) (lockledger_archive_size_limit_bytes)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive on {{ $labels.instance }} is larger than its --size, since its book has yet to read the log or the size is too small.
