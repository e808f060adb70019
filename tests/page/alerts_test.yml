rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy show, with a node that only one of two scraped nodes cannot reach
    interval: 15s
    input_series:
      - {series: 'framealign_conductor_present{instance="a"}', values: 1x20}
      - {series: 'framealign_single_copy_frames{instance="a"}', values: 0x14 900 0x5}
      - {series: 'framealign_node_up{instance="a", node="c"}', values: 0x20}
      - {series: 'framealign_node_up{instance="b", node="c"}', values: 1x20}
      - {series: 'framealign_output_gap_frames_total{output="desk", reason="late"}', values: 0+60x20}
      - {series: 'framealign_last_event_age_seconds{cause="expired"}', values: 3600+15x20}
      - {series: 'framealign_hold_time_left_seconds{output="iso"}', values: 600x20}
      - {series: 'framealign_hold_lacked_seconds{output="iso"}', values: 2x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
  - name: everything wrong at once
    interval: 15s
    input_series:
      - {series: 'framealign_node_up{node="c"}', values: 0x20}
      - {series: 'framealign_node_saving{node="b"}', values: 0x20}
      - {series: 'framealign_node_ring_lost{node="b"}', values: 1x20}
      - {series: 'framealign_single_copy_frames{instance="a"}', values: 1800x20}
      - {series: 'framealign_camera_on_air{camera="stage-3"}', values: 0x20}
      - {series: 'framealign_camera_margin_seconds{camera="stage-4"}', values: 0.05x20}
      - {series: 'framealign_output_gap_frames_total{output="desk", reason="slow_output"}', values: 0+60x20}
      - {series: 'framealign_output_up{output="truck"}', values: 0x20}
      - {series: 'framealign_not_running', values: 2x20}
      - {series: 'framealign_history_capacity_seconds', values: 120x20}
      - {series: 'framealign_output_behind_seconds{output="iso"}', values: 40x20}
      - {series: 'framealign_output_yielding{output="iso"}', values: 1x20}
      - {series: 'framealign_last_event_age_seconds{cause="expired"}', values: 60x20}
      - {series: 'framealign_hold_time_left_seconds{output="iso"}', values: 600x20}
      - {series: 'framealign_hold_lacked_seconds{output="iso"}', values: 40x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 13}]
  - name: an output loses frames, and Prometheus scrapes at its default interval
    interval: 1m
    input_series:
      - {series: 'framealign_output_gap_frames_total{output="mixer", reason="shed"}', values: 0+600x10}
    alert_rule_test:
      - eval_time: 5m30s
        alertname: OutputLosingFrames
        exp_alerts:
          - exp_labels: {severity: warning, output: mixer}
            exp_annotations: {summary: Output mixer is losing frames. The status page says why.}
  - name: a node is cut off from the cluster, but is still scraped
    interval: 15s
    input_series:
      - {series: 'framealign_conductor_present{instance="a"}', values: 1x20}
      - {series: 'framealign_node_up{instance="a", node="a"}', values: 1x20}
      - {series: 'framealign_node_up{instance="a", node="c"}', values: 0x20}
      - {series: 'framealign_conductor_present{instance="c"}', values: 0x20}
      - {series: 'framealign_node_up{instance="c", node="a"}', values: 0x20}
      - {series: 'framealign_node_up{instance="c", node="c"}', values: 1x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: {severity: critical, node: c}
            exp_annotations: {summary: Node c is down. Start it again.}
