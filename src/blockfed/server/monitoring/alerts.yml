groups:
  - name: blockfed
    rules:
      - alert: BlockfedQuorumLost
        # Also fires when every replica is down.
        expr: max by (federation) (up{role="replica"}) unless on (federation) blockfed_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica leads, so nothing commits.
          runbook: docs/runbooks.md#no-quorum
      - alert: BlockfedDataLost
        expr: blockfed_data_lost == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} lacks data that was committed, and waits for an operator."
          runbook: docs/runbooks.md#committed-data-is-lost
      - alert: BlockfedRoundDelayed
        expr: blockfed_round_overdue_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: The open round is overdue, and waits for {{ $labels.waiting_for }}.
          runbook: docs/runbooks.md#a-round-is-late
      - alert: BlockfedRoundOverdue
        expr: blockfed_round_remaining_seconds < -300 and blockfed_round_paused == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The open round is more than five minutes past its deadline.
          runbook: docs/runbooks.md#a-round-is-late
      - alert: BlockfedBlockHeld
        expr: max by (federation, block) (blockfed_block_consecutive_holds) >= 3
        labels: {severity: warning}
        annotations:
          summary: Block {{ $labels.block }} was held in the last {{ $value }} rounds.
          runbook: docs/runbooks.md#a-block-is-held-repeatedly
      - alert: BlockfedEvaluationRegressed
        expr: max by (federation, metric) (blockfed_evaluation_worse_versions) >= 5
        labels: {severity: warning}
        annotations:
          summary: Metric {{ $labels.metric }} was worse than its best in the last {{ $value }} versions.
          runbook: docs/runbooks.md#the-model-got-worse
      - alert: BlockfedRegionLost
        expr: max by (federation, region) (blockfed_region_lost) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Region {{ $labels.region }} accepts no uploads.
          runbook: docs/runbooks.md#a-region-is-lost
      - alert: BlockfedSiteDisagrees
        expr: max by (federation) (blockfed_site_disagrees) == 1
        labels: {severity: warning}
        annotations:
          summary: A site's updates disagree with the others'. `blockfed status` names it.
          runbook: docs/data-quality.md#naming-a-bad-site
      - alert: BlockfedReplicaLagging
        expr: >-
          max by (federation) (blockfed_latest_version)
          - on (federation) group_right blockfed_stored_version >= 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} versions behind."
          runbook: docs/runbooks.md#a-replica-is-down-or-lags
      - alert: BlockfedDiskFilling
        expr: >-
          blockfed_disk_free_bytes < 0.1 * blockfed_disk_size_bytes
          or (predict_linear(blockfed_disk_free_bytes[6h], 86400) < 0
          and blockfed_disk_free_bytes < 0.4 * blockfed_disk_size_bytes)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.node }} is 90% full, or will be full within a day.
          runbook: docs/runbooks.md#a-disk-is-filling
      - alert: BlockfedNodeUnhealthy
        expr: up{role=~"replica|worker"} == 0 or blockfed_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} at {{ $labels.instance }} is down or unhealthy."
          runbook: docs/runbooks.md#a-node-is-unhealthy
      - alert: BlockfedCertificateExpiring
        expr: blockfed_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.node }} expires within a week.
          runbook: docs/runbooks.md#a-certificate-is-expiring
