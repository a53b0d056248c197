# promtool test rules tests/dashboard/alerts_test.yml
rule_files: [../../src/blockfed/server/monitoring/alerts.yml]
tests:
  - name: a short election is tolerated, and a long outage is not
    interval: 1m
    input_series:
      - {series: 'up{federation="f",role="replica",node="a"}', values: 1x9 0x10}
      - {series: 'blockfed_leader{federation="f",node="a"}', values: 1 1 0 1x6 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: BlockfedQuorumLost}
      - {eval_time: 9m, alertname: BlockfedQuorumLost}
      - eval_time: 12m
        alertname: BlockfedQuorumLost
        exp_alerts:
          - exp_labels: {federation: f, severity: critical}
            exp_annotations: {runbook: "docs/runbooks.md#no-quorum", summary: "No replica leads, so nothing commits."}
      - eval_time: 16m
        alertname: BlockfedNodeUnhealthy
        exp_alerts:
          - exp_labels: {federation: f, role: replica, node: a, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-node-is-unhealthy", summary: "a at  is down or unhealthy."}
  - name: an exposed disk, unless the newer replica returns at once
    interval: 1m
    input_series:
      - {series: 'blockfed_data_lost{node="a"}', values: 0 1 0 1x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: BlockfedDataLost}
      - eval_time: 5m
        alertname: BlockfedDataLost
        exp_alerts:
          - exp_labels: {node: a, severity: critical}
            exp_annotations: {runbook: "docs/runbooks.md#committed-data-is-lost", summary: "a lacks data that was committed, and waits for an operator."}
  - name: the third hold in a row
    interval: 1m
    input_series:
      - {series: 'blockfed_block_consecutive_holds{federation="f",block="mri"}', values: 1 2 3 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: BlockfedBlockHeld}
      - eval_time: 2m
        alertname: BlockfedBlockHeld
        exp_alerts:
          - exp_labels: {federation: f, block: mri, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-block-is-held-repeatedly", summary: Block mri was held in the last 3 rounds.}
      - {eval_time: 3m, alertname: BlockfedBlockHeld}
  - name: the fifth version that is worse than the best
    interval: 1m
    input_series:
      - {series: 'blockfed_evaluation_worse_versions{federation="f",metric="auc"}', values: 4 5 0}
    alert_rule_test:
      - {eval_time: 0m, alertname: BlockfedEvaluationRegressed}
      - eval_time: 1m
        alertname: BlockfedEvaluationRegressed
        exp_alerts:
          - exp_labels: {federation: f, metric: auc, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#the-model-got-worse", summary: Metric auc was worse than its best in the last 5 versions.}
      - {eval_time: 2m, alertname: BlockfedEvaluationRegressed}
  - name: a site with an agreement alert
    interval: 1m
    input_series:
      - {series: 'blockfed_site_disagrees{federation="f"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 0m
        alertname: BlockfedSiteDisagrees
        exp_alerts:
          - exp_labels: {federation: f, severity: warning}
            exp_annotations: {runbook: "docs/data-quality.md#naming-a-bad-site", summary: A site's updates disagree with the others'. `blockfed status` names it.}
      - {eval_time: 1m, alertname: BlockfedSiteDisagrees}
  - name: only the replica that stays behind
    interval: 1m
    input_series:
      - {series: 'blockfed_latest_version{federation="f",node="a"}', values: 0+1x10}
      - {series: 'blockfed_stored_version{federation="f",node="a"}', values: -1+1x10}
      - {series: 'blockfed_stored_version{federation="f",node="b"}', values: 0x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: BlockfedReplicaLagging
        exp_alerts:
          - exp_labels: {federation: f, node: b, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-replica-is-down-or-lags", summary: b is 10 versions behind.}
  - name: a full and a filling disk, but not a steady one
    interval: 1m
    input_series:
      - {series: 'blockfed_disk_size_bytes{node="full"}', values: 1000x60}
      - {series: 'blockfed_disk_free_bytes{node="full"}', values: 90x60}
      - {series: 'blockfed_disk_size_bytes{node="filling"}', values: 1000x60}
      - {series: 'blockfed_disk_free_bytes{node="filling"}', values: 390-1x60}
      - {series: 'blockfed_disk_size_bytes{node="steady"}', values: 1000x60}
      - {series: 'blockfed_disk_free_bytes{node="steady"}', values: 200x60}
    alert_rule_test:
      - eval_time: 60m
        alertname: BlockfedDiskFilling
        exp_alerts:
          - exp_labels: {node: full, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-disk-is-filling", summary: "The disk of full is 90% full, or will be full within a day."}
          - exp_labels: {node: filling, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-disk-is-filling", summary: "The disk of filling is 90% full, or will be full within a day."}
  - name: a delayed round names what it waits for
    interval: 1m
    input_series:
      - {series: 'blockfed_round_overdue_seconds{waiting_for="a worker"}', values: 10+60x5}
    alert_rule_test:
      - {eval_time: 0m, alertname: BlockfedRoundDelayed}
      - eval_time: 1m
        alertname: BlockfedRoundDelayed
        exp_alerts:
          - exp_labels: {waiting_for: a worker, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-round-is-late", summary: "The open round is overdue, and waits for a worker."}
  - name: an overdue round, unless it is paused; an expiring certificate
    interval: 1m
    input_series:
      - {series: 'blockfed_round_remaining_seconds{node="a"}', values: 0-60x20}
      - {series: 'blockfed_round_paused{node="a"}', values: 0x10 1x10}
      - {series: 'blockfed_certificate_expiry_timestamp_seconds{node="a"}', values: 605400x20}
    alert_rule_test:
      - eval_time: 8m
        alertname: BlockfedRoundOverdue
        exp_alerts:
          - exp_labels: {node: a, severity: critical}
            exp_annotations: {runbook: "docs/runbooks.md#a-round-is-late", summary: The open round is more than five minutes past its deadline.}
      - {eval_time: 15m, alertname: BlockfedRoundOverdue}
      - {eval_time: 5m, alertname: BlockfedCertificateExpiring}
      - eval_time: 15m
        alertname: BlockfedCertificateExpiring
        exp_alerts:
          - exp_labels: {node: a, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-certificate-is-expiring", summary: The certificate of a expires within a week.}
  - name: a lost region, unless it returns at once
    interval: 1m
    input_series:
      - {series: 'blockfed_region_lost{federation="f",region="eu"}', values: 1 0 1 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: BlockfedRegionLost}
      - eval_time: 3m
        alertname: BlockfedRegionLost
        exp_alerts:
          - exp_labels: {federation: f, region: eu, severity: warning}
            exp_annotations: {runbook: "docs/runbooks.md#a-region-is-lost", summary: Region eu accepts no uploads.}
