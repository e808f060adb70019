# Prometheus alert rules. Every node reports the whole cluster, so each rule merges the nodes that are scraped.
groups:
  - name: framealign
    rules:
      - alert: NodeDown
        # A node that is cut off has no conductor, and still says that it is up.
        expr: >-
          max by (node) (framealign_node_up unless on (instance) framealign_conductor_present == 0) == 0
          or max by (node) (framealign_node_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} is down. Start it again.
      - alert: NoConductor
        expr: max(framealign_conductor_present) == 0 or absent(framealign_conductor_present)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No conductor answers. Start the other seats, or run framealign promote.
      - alert: NodeCannotSave
        expr: max by (node) (framealign_node_saving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.node }} cannot write its ring. Check its disk.
      - alert: NodeLostItsRing
        expr: max by (node) (framealign_node_ring_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: The ring of node {{ $labels.node }} was deleted or truncated. Restart it once no frame lacks a second copy.
      - alert: SingleCopies
        expr: max(framealign_single_copy_frames) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} saved frames are on only one disk. Stop no node, and bring absent ones back."
      - alert: CameraOffAir
        expr: max by (camera) (framealign_camera_on_air) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Camera {{ $labels.camera }} is off air. The status page says why.
      - alert: NotRunning
        expr: max(framealign_not_running) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} parts of the show file do not run. The status page names them."
      - alert: CameraNearCutoff
        expr: min by (camera) (framealign_camera_margin_seconds) < 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Camera {{ $labels.camera }} has under 100 ms to spare. Cut its encoder's buffering.
      - alert: OutputLosingFrames
        expr: max by (output) (increase(framealign_output_gap_frames_total{reason=~"slow_output|missed|shed|expired|lost"}[3m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Output {{ $labels.output }} is losing frames. The status page says why.
      - alert: OutputMissing
        expr: max by (output) (framealign_output_up) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Output {{ $labels.output }} ended without saying goodbye. Start it again, or run framealign dismiss.
      - alert: RecorderFallingBehind
        expr: max by (output) (framealign_output_behind_seconds * framealign_output_yielding) > scalar(min(framealign_history_capacity_seconds)) / 4
        labels: {severity: warning}
        annotations:
          summary: Recorder {{ $labels.output }} has given way to live outputs for a quarter of the history. Close outputs, or add a node.
      - alert: FramesExpiredOrLost
        expr: min by (cause) (framealign_last_event_age_seconds{cause=~"expired|lost"}) < 120
        labels: {severity: critical}
        annotations:
          summary: An output has been told that frames are {{ $labels.cause }}. The status page's events say which.
      - alert: RecordingRunningOutOfRoom
        expr: min by (output) (framealign_hold_time_left_seconds) < 900 and max by (output) (framealign_hold_lacked_seconds) > 15
        labels: {severity: critical}
        annotations:
          summary: In {{ $value }} s a full disk overwrites frames that recording {{ $labels.output }} lacks. Start or mend its recorder.
