rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: of three witnesses, one dies at 5m, one more at 15m and the last at 20m
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_lag_seconds{shard="0"}', values: 20x30}
      - {series: 'lockledger_ready{role="witness",node="oslo",shard="0"}', values: 1x4 stale}
      - {series: 'lockledger_ready{role="witness",node="rome",shard="0"}', values: 1x14 stale}
      - {series: 'lockledger_ready{role="witness",node="bern",shard="0"}', values: 1x14 0x4 stale}
      - {series: 'lockledger_quorum{role="witness",node="bern",shard="0"}', values: 2x19 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="NoSpareWitness"}', value: 1}]
      - eval_time: 16m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="ShardDown"}', value: 1}]
      - eval_time: 21m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="NoWitnessReports"}', value: 1}]

  - name: one witness's word of a cheat is enough
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_lag_seconds{shard="0"}', values: 20x30}
      - {series: 'lockledger_coordinator_cheated{node="oslo",shard="0",coordinator="provider-1"}', values: 0 1}
      - {series: 'lockledger_coordinator_cheated{node="rome",shard="0",coordinator="provider-1"}', values: 0 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: CoordinatorCheated
        exp_alerts:
          - exp_labels: {severity: page, coordinator: provider-1}
            exp_annotations: {summary: Evidence stands against provider-1. See `lockledger evidence list`.}

  - name: shard 1 has a machine of its own, which dies at 5m
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_lag_seconds{shard="0"}', values: 20x30}
      - {series: 'lockledger_shards{node="oslo-1"}', values: 2x10}
      - {series: 'lockledger_ready{role="witness",node="oslo-1",shard="0"}', values: 1x10}
      - {series: 'lockledger_ready{role="witness",node="oslo-2",shard="1"}', values: 1x4 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardHasNoWitness, exp_alerts: []}
      - eval_time: 6m
        alertname: ShardHasNoWitness
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No witness reports for 1 of the shards. `lockledger status` names them.}

  - name: all is well for 5m, and then nothing is
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_lag_seconds{shard="0"}', values: 20x30}
      - {series: 'lockledger_ready{role="witness",node="oslo",shard="0"}', values: 1x15}
      - {series: 'lockledger_tickets_total{node="oslo",shard="0"}', values: 0+600x15}
      - {series: 'lockledger_log_writing_seconds{node="oslo",shard="0"}', values: 0.001x5 60+60x9}
      - {series: 'lockledger_lag_seconds{node="oslo",shard="0"}', values: 0.02x5 0.4x9}
      - {series: 'lockledger_marker_lost{node="oslo",shard="0"}', values: 0x5 1x9}
      - {series: 'lockledger_longest_stall_seconds{node="oslo",shard="0",holder="9f2c"}', values: 20x5 80+60x9}
      - {series: 'lockledger_memory_limit_bytes{job="lockledger",instance="a",node="oslo"}', values: 1000x15}
      - {series: 'process_resident_memory_bytes{job="lockledger",instance="a"}', values: 700x5 900x9}
      - {series: 'lockledger_round_seconds{node="provider-1",shard="0"}', values: 0.004x5 0.5x9}
      - {series: 'lockledger_clock_drift_ratio{node="oslo",shard="0"}', values: 0.001x5 0.05x9}
      - {series: 'lockledger_leading{node="provider-1",shard="0"}', values: 1x15}
      - {series: 'lockledger_clients{node="provider-1",shard="0"}', values: 12x5 0x9}
      - {series: 'lockledger_leading{node="provider-2",shard="0"}', values: 0x15}
      - {series: 'lockledger_clients{node="provider-2",shard="0"}', values: 0x5 3x9}
    promql_expr_test:
      - {eval_time: 5m, expr: ALERTS, exp_samples: []}
      - eval_time: 12m
        expr: count by (alertname, node, holder) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="ShardSlow"}', value: 1}
          - {labels: '{alertname="LeaderHasNoClients"}', value: 1}
          - {labels: '{alertname="DiskHangs",node="oslo"}', value: 1}
          - {labels: '{alertname="WitnessIsNoSpare",node="oslo"}', value: 1}
          - {labels: '{alertname="ClockRateDiffers",node="oslo"}', value: 1}
          - {labels: '{alertname="MarkerLost",node="oslo"}', value: 1}
          - {labels: '{alertname="MemoryAlmostFull",node="oslo"}', value: 1}
          - {labels: '{alertname="LongWait",holder="9f2c"}', value: 1}

  - name: only short commands call, so no scrape sees a client; from 10m they cannot reach the leader
    interval: 1m
    input_series:
      - {series: 'lockledger_tickets_total{node="oslo",shard="0"}', values: 0+600x20}
      - {series: 'lockledger_leading{node="provider-1",shard="0"}', values: 1x20}
      - {series: 'lockledger_clients{node="provider-1",shard="0"}', values: 0x20}
      - {series: 'lockledger_direct_frames_total{node="provider-1",shard="0"}', values: 0+20x10 200x9}
      - {series: 'lockledger_leading{node="provider-2",shard="0"}', values: 0x20}
      - {series: 'lockledger_direct_frames_total{node="provider-2",shard="0"}', values: 0+20x20}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="LeaderHasNoClients"}', exp_samples: []}
      - eval_time: 16m
        expr: count(ALERTS{alertname="LeaderHasNoClients", alertstate="firing"})
        exp_samples: [{labels: '{}', value: 1}]

  - name: a shard passes 80% at 5m, is full from 10m, and is emptied at 15m
    interval: 1m
    input_series:
      - {series: 'lockledger_data_bytes{node="oslo",shard="0"}', values: 790x4 850x4 1000x4 500x4}
      - {series: 'lockledger_data_limit_bytes{node="oslo",shard="0"}', values: 1000x19}
      - {series: 'lockledger_full{node="oslo",shard="0"}', values: 0x9 1x4 0x4}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname=~"Shard.*Full"}', exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname, node) (ALERTS{alertname=~"Shard.*Full", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ShardAlmostFull",node="oslo"}', value: 1}]
      - eval_time: 10m
        expr: count by (alertname, shard) (ALERTS{alertname="ShardFull", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ShardFull",shard="0"}', value: 1}]
      - {eval_time: 16m, expr: 'ALERTS{alertname=~"Shard.*Full"}', exp_samples: []}

  - name: the archive falls behind at 5m, resumes after a gap at 10m, and is gone from 15m
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_lag_seconds{shard="0"}', values: 20x4 100+60x4 20x4 stale}
      - {series: 'lockledger_archive_gaps{shard="0"}', values: 0x9 1x4 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname=~"Archive.*"}', exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertname=~"Archive.*", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ArchiveBehind"}', value: 1}]
      - eval_time: 12m
        expr: count by (alertname) (ALERTS{alertname=~"Archive.*", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ArchiveHasAGap"}', value: 1}]
      - eval_time: 17m
        expr: count by (alertname) (ALERTS{alertname="ArchiveBehind", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ArchiveBehind"}', value: 1}]

  - name: the book stops at 5m, the archive passes its size at 15m, and both are mended at 20m
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_book_lag_seconds{instance="a",shard="0"}', values: 0 30 0 30 0 30+60x14 0x5}
      - {series: 'lockledger_archive_bytes{instance="a",shard="0"}', values: 400x14 600x4 400x5}
      - {series: 'lockledger_archive_bytes{instance="a",shard="1"}', values: 450x25}
      - {series: 'lockledger_archive_size_limit_bytes{instance="a"}', values: 1000x25}
      - {series: 'lockledger_archive_bytes{instance="b",shard="0"}', values: 5000x25}
    promql_expr_test:
      - {eval_time: 8m, expr: 'ALERTS{alertname=~"BookBehind|ArchiveOverItsSize"}', exp_samples: []}
      - eval_time: 12m
        expr: count by (alertname, instance) (ALERTS{alertname=~"BookBehind|ArchiveOverItsSize", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BookBehind",instance="a"}', value: 1}]
      - eval_time: 17m
        expr: count by (instance) (ALERTS{alertname="ArchiveOverItsSize", alertstate="firing"})
        exp_samples: [{labels: '{instance="a"}', value: 1}]
      - {eval_time: 22m, expr: 'ALERTS{alertname=~"BookBehind|ArchiveOverItsSize"}', exp_samples: []}

  - name: the archive is away for two hours, and returns with a second gap
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_gaps{shard="0"}', values: 1x9 stale _x119 2x90}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="ArchiveHasAGap"}', exp_samples: []}
      - eval_time: 135m
        expr: count by (alertname) (ALERTS{alertname="ArchiveHasAGap", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ArchiveHasAGap"}', value: 1}]
      - {eval_time: 200m, expr: 'ALERTS{alertname="ArchiveHasAGap"}', exp_samples: []}

  - name: from 10m only one witness of three hears the standby
    interval: 1m
    input_series:
      - {series: 'lockledger_coordinator_up{node="oslo",shard="0",coordinator="provider-1"}', values: 1x20}
      - {series: 'lockledger_coordinator_up{node="oslo",shard="0",coordinator="provider-2"}', values: 1x20}
      - {series: 'lockledger_coordinator_up{node="rome",shard="0",coordinator="provider-2"}', values: 1x9 0x10}
      - {series: 'lockledger_coordinator_up{node="bern",shard="0",coordinator="provider-2"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="NoStandbyCoordinator"}', exp_samples: []}
      - eval_time: 16m
        expr: count by (alertname) (ALERTS{alertname="NoStandbyCoordinator", alertstate="firing"})
        exp_samples: [{labels: '{alertname="NoStandbyCoordinator"}', value: 1}]

  - name: all three witnesses are ready, but a link is down from 5m to 10m, and one lags from 15m
    interval: 1m
    input_series:
      - {series: 'lockledger_ready{role="witness",node="oslo",shard="0"}', values: 1x20}
      - {series: 'lockledger_quorum{role="witness",node="oslo",shard="0"}', values: 2x20}
      - {series: 'lockledger_witnesses_heard{role="witness",node="oslo",shard="0"}', values: 3x20}
      - {series: 'lockledger_lag_seconds{role="witness",node="oslo",shard="0"}', values: 0x20}
      - {series: 'lockledger_ready{role="witness",node="rome",shard="0"}', values: 1x20}
      - {series: 'lockledger_quorum{role="witness",node="rome",shard="0"}', values: 2x20}
      - {series: 'lockledger_witnesses_heard{role="witness",node="rome",shard="0"}', values: 3x4 2x4 3x10}
      - {series: 'lockledger_lag_seconds{role="witness",node="rome",shard="0"}', values: 0x20}
      - {series: 'lockledger_ready{role="witness",node="bern",shard="0"}', values: 1x20}
      - {series: 'lockledger_quorum{role="witness",node="bern",shard="0"}', values: 2x20}
      - {series: 'lockledger_witnesses_heard{role="witness",node="bern",shard="0"}', values: 3x4 2x4 3x10}
      - {series: 'lockledger_lag_seconds{role="witness",node="bern",shard="0"}', values: 0x14 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="NoSpareWitness"}', exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertname="NoSpareWitness", alertstate="firing"})
        exp_samples: [{labels: '{alertname="NoSpareWitness"}', value: 1}]
      - {eval_time: 14m, expr: 'ALERTS{alertname="NoSpareWitness"}', exp_samples: []}
      - eval_time: 19m
        expr: count by (alertname) (ALERTS{alertname="NoSpareWitness", alertstate="firing"})
        exp_samples: [{labels: '{alertname="NoSpareWitness"}', value: 1}]

  - name: one archive's disk loses 10 GiB an hour, and another's stays as it is
    interval: 1m
    input_series:
      - {series: 'lockledger_archive_disk_free_bytes{instance="a",shard="0"}', values: 32212254720-178956970x179}
      - {series: 'lockledger_archive_disk_free_bytes{instance="b",shard="0"}', values: 32212254720x179}
    promql_expr_test:
      - eval_time: 70m
        expr: count by (alertname, instance) (ALERTS{alertname=~"ArchiveDisk.*", alertstate="firing"})
        exp_samples: [{labels: '{alertname="ArchiveDiskFilling",instance="a"}', value: 1}]
      - eval_time: 160m
        expr: count by (instance) (ALERTS{alertname="ArchiveDiskAlmostFull", alertstate="firing"})
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a witness and the archive run out of inodes at 5m
    interval: 1m
    input_series:
      - {series: 'lockledger_disk_free_inodes{instance="a",node="oslo",shard="0"}', values: 50000x4 900x5}
      - {series: 'lockledger_archive_disk_free_inodes{instance="b",shard="0"}', values: 50000x4 900x5}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="InodesAlmostGone"}', exp_samples: []}
      - eval_time: 8m
        expr: count(ALERTS{alertname="InodesAlmostGone", alertstate="firing"})
        exp_samples: [{labels: '{}', value: 2}]

  - name: the members change at 5m, and one shard's leaders then keep failing
    interval: 1m
    input_series:
      - {series: 'lockledger_epoch{node="oslo",shard="0"}', values: 30x4 8589934593x5}
      - {series: 'lockledger_epoch{node="oslo",shard="1"}', values: 30x4 8589934593+10x5}
    promql_expr_test:
      - eval_time: 9m
        expr: count by (shard) (ALERTS{alertname="LeaderKeepsChanging"})
        exp_samples: [{labels: '{shard="1"}', value: 1}]

  - name: a node that lags is the only one scraped at 3m, and later catches up; another starts from nothing
    interval: 1m
    input_series:
      - {series: 'lockledger_epoch{node="oslo",shard="0"}', values: 500 500 500 stale 500x5}
      - {series: 'lockledger_epoch{node="rome",shard="0"}', values: 400x6 501x2}
      - {series: 'lockledger_epoch{node="bern",shard="0"}', values: 500 0 500 stale 0 500 0 500 0 501}
      - {series: 'lockledger_epoch{node="oslo",shard="1"}', values: 500+3x9}
      - {series: 'lockledger_epoch{node="rome",shard="1"}', values: 400x9}
    promql_expr_test:
      - eval_time: 9m
        expr: count by (shard) (ALERTS{alertname="LeaderKeepsChanging"})
        exp_samples: [{labels: '{shard="1"}', value: 1}]

  - name: one agent dies at 5m, and the other is cut off at 10m; both are taken off the list at 15m
    interval: 1m
    input_series:
      - {series: 'up{instance="a1"}', values: 1x4 0x9 stale}
      - {series: 'up{instance="a2"}', values: 1x14 stale}
      - {series: 'up{instance="witness"}', values: 0x20}
      - {series: 'lockledger_agent_ready{instance="a1"}', values: 1x4 stale}
      - {series: 'lockledger_agent_ready{instance="a2"}', values: 1x9 0x4 stale}
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Agent.*|Workers.*"})
        exp_samples: []
      - eval_time: 8m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Agent.*|Workers.*"})
        exp_samples:
          - {labels: '{alertname="AgentDown",instance="a1"}', value: 1}
      - eval_time: 11m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Agent.*|Workers.*"})
        exp_samples:
          - {labels: '{alertname="AgentDown",instance="a1"}', value: 1}
          - {labels: '{alertname="NoAgentServes"}', value: 1}
      - eval_time: 17m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Agent.*|Workers.*"})
        exp_samples: []

  - name: one agent has every trouble, and the other comes close
    interval: 1m
    input_series:
      - {series: 'lockledger_agent_evidence_total{instance="a1"}', values: 0x9 1x10}
      - {series: 'lockledger_agent_evidence_total{instance="a2"}', values: 0x20}
      - {series: 'lockledger_agent_calls_total{instance="a1",code="ok"}', values: 0+1000x20}
      - {series: 'lockledger_agent_calls_total{instance="a2",code="ok"}', values: 0+1000x20}
      - {series: 'lockledger_agent_calls_total{instance="a1",code="unavailable"}', values: 0+20x20}
      - {series: 'lockledger_agent_calls_total{instance="a2",code="unavailable"}', values: 0+5x20}
      - {series: 'lockledger_agent_open_grants{instance="a1"}', values: 81x20}
      - {series: 'lockledger_agent_open_grants{instance="a2"}', values: 79x20}
      - {series: 'lockledger_agent_max_grants{instance="a1"}', values: 100x20}
      - {series: 'lockledger_agent_max_grants{instance="a2"}', values: 100x20}
      - {series: 'lockledger_agent_streams{instance="a1"}', values: 600x20}
      - {series: 'lockledger_agent_streams{instance="a2"}', values: 500x20}
      - {series: 'process_max_fds{instance="a1"}', values: 1024x20}
      - {series: 'process_max_fds{instance="a2"}', values: 1024x20}
      - {series: 'lockledger_agent_lapsed_grants_total{instance="a1"}', values: 0+1x20}
      - {series: 'lockledger_agent_lapsed_grants_total{instance="a2"}', values: 0x4 500x15}
    promql_expr_test:
      - eval_time: 20m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~".*Agent.*|Workers.*"})
        exp_samples:
          - {labels: '{alertname="AgentFoundEvidence",instance="a1"}', value: 1}
          - {labels: '{alertname="AgentRefusesCalls",instance="a1"}', value: 1}
          - {labels: '{alertname="AgentAlmostFull",instance="a1"}', value: 1}
          - {labels: '{alertname="AgentShortOfFiles",instance="a1"}', value: 1}
          - {labels: '{alertname="WorkersLeaveGrants",instance="a1"}', value: 1}
