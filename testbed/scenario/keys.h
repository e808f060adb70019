#pragma once

#include <limits>

#include "testbed/scenario/scenario.h"

// Every plain key with its limits, listed once for both the reader and the writer of scenario files.
namespace framealign::scenario_keys {

inline constexpr double kMaxSeconds = 7 * 24 * 3600;
inline constexpr double kLeastInterval = 0.01;
inline constexpr double kMaxPpm = 10'000;
inline constexpr double kMaxDelayMs = 600'000;
inline constexpr double kLeastMbps = 0.001;
inline constexpr double kMaxMbps = 1e6;
inline constexpr int64_t kMaxNodes = 1000;
inline constexpr int64_t kMaxCameras = 100'000;
inline constexpr int64_t kMaxOutputs = 10'000;

template <class Keys>
void list(Keys& keys, Scenario& scenario) {
  keys.read("name", scenario.name);
  keys.read("seed", scenario.seed, 0, std::numeric_limits<int64_t>::max());
  keys.read("duration_s", scenario.duration_s, kLeastInterval, kMaxSeconds);
  keys.read("timely_ms", scenario.timely_ms, 0, to_ms(kMaxDelay));
  keys.read("needs_timely_frames", scenario.needs_timely_frames);
  keys.read("show_file", scenario.show_file);
}

template <class Keys>
void list(Keys& keys, CableKeys& cable) {
  keys.read("loss", cable.loss, 0, 1);
  keys.read("loss_burst_ms", cable.loss_burst_ms, 0, kMaxDelayMs);
  keys.read("jitter_ms", cable.jitter_ms, 0, kMaxDelayMs);
  keys.read("reordered", cable.reordered, 0, 1);
  keys.read("link_queue_ms", cable.link_queue_ms, 0, kMaxDelayMs);
}

template <class Keys>
void list(Keys& keys, ClusterBlock& block) {
  keys.read("nodes", block.nodes, 1, kMaxNodes);
  keys.read("racks", block.racks, 1, kMaxNodes);
  keys.read("buildings_rtt_ms", block.buildings_rtt_ms, 0, kMaxDelayMs);
  keys.read("buildings_asymmetry_ms", block.buildings_asymmetry_ms, -kMaxDelayMs, kMaxDelayMs);
  keys.read("declared_asymmetry_ms", block.declared_asymmetry_ms, 0, kMaxDelayMs);
  keys.read("node_cores", block.node_cores, 1, 1024);
  keys.read("networks", block.networks, 1, 2);
  keys.read("drift_ppm", block.drift_ppm, -kMaxPpm, kMaxPpm);
  keys.read("link_mbps", block.link_mbps, kLeastMbps, kMaxMbps);
  list(keys, block.cable);
  keys.read("history_s", block.history_s, 1, kMaxSeconds);
  keys.read("disk_gb", block.disk_gb, 0.3, 1e6);
  keys.read("tls", block.tls);
  keys.read("rtt_ms", block.rtt_ms, 0, kMaxDelayMs);
  keys.read("cloud", block.cloud);
  keys.read("cloud_wait_ms", block.cloud_wait_ms, 0, kMaxDelayMs);
  keys.read("bbr", block.bbr);
  keys.read("inspect", block.inspect);
  keys.read("keeps_keepsakes", block.keeps_keepsakes);
}

template <class Keys>
void list(Keys& keys, MachineBlock& block) {
  constexpr double kMaxCameraMbps = 10'000;
  constexpr int64_t kMaxGopFrames = 100'000;
  constexpr double kMaxKeyframeRatio = 1000;
  keys.read("count", block.count, 0, kMaxCameras);
  keys.read("cameras", block.cameras, 1, kMaxCamerasPerAgent);
  keys.read("mbps", block.mbps, kLeastMbps, kMaxCameraMbps);
  keys.read("gop_frames", block.gop_frames, 1, kMaxGopFrames);
  keys.read("keyframe_ratio", block.keyframe_ratio, 1 / kMaxKeyframeRatio, kMaxKeyframeRatio);
  keys.read("keyframes_together", block.keyframes_together);
  keys.read("b_frames", block.b_frames, 0, kMaxBundleFrames - 1);
  keys.read_choice("phase", block.phase, kPhaseNames);
  keys.read_choice("declared", block.declared, kDeclaredNames);
  keys.read("pts_is_a_clock", block.pts_is_a_clock);
  keys.read("drift_ppm", block.drift_ppm, -kMaxPpm, kMaxPpm);
  keys.read("wander_ppm", block.wander_ppm, -kMaxPpm, kMaxPpm);
  keys.read("encoder_drift_ppm", block.encoder_drift_ppm, -kMaxPpm, kMaxPpm);
  keys.read("buffer_ms", block.buffer_ms, 0, kMaxDelayMs);
  keys.read("buffer_jitter_ms", block.buffer_jitter_ms, 0, kMaxDelayMs);
  keys.read("hiccup_share", block.hiccup_share, 0, 1);
  keys.read("hiccup_ms", block.hiccup_ms, 0, kMaxDelayMs);
  keys.read("rtt_ms", block.rtt_ms, 0, kMaxDelayMs);
  keys.read("asymmetry_ms", block.asymmetry_ms, -kMaxDelayMs, kMaxDelayMs);
  keys.read("declared_asymmetry_ms", block.declared_asymmetry_ms, 0, kMaxDelayMs);
  keys.read("link_mbps", block.link_mbps, kLeastMbps, kMaxMbps);
  list(keys, block.cable);
  keys.read("stamp_on_arrival", block.stamp_on_arrival);
  keys.read("standby", block.standby);
  keys.read("sound", block.sound);
}

template <class Keys>
void list(Keys& keys, OutputBlock& block) {
  keys.read("name", block.name);
  keys.read("count", block.count, 0, kMaxOutputs);
  keys.read_choice("pick", block.pick, kPickNames);
  keys.read_choice("mode", block.mode, kOutputModeNames);
  keys.read("start_s", block.start_s, 0, kMaxSeconds);
  keys.read("rewind_s", block.rewind_s, 0, kMaxSeconds);
  keys.read("repick_every_s", block.repick_every_s, kLeastInterval, kMaxSeconds);
  keys.read("priority", block.priority, INT8_MIN, INT8_MAX);
  keys.read("both_holders", block.both_holders);
  keys.read("late_references", block.late_references);
  keys.read("site", block.site);
  keys.read("through_gateway", block.through_gateway);
  keys.read("other_clients", block.other_clients, 0, kMaxOutputs);
  keys.read("rehash", block.rehash);
  keys.read("rtt_ms", block.rtt_ms, 0, kMaxDelayMs);
  keys.read("link_mbps", block.link_mbps, kLeastMbps, kMaxMbps);
  list(keys, block.cable);
}

template <class Keys>
void list(Keys& keys, RecordingBlock& block) {
  keys.read("count", block.count, 0, kMaxOutputs);
  keys.read("start_s", block.start_s, 0, kMaxSeconds);
  keys.read("rewind_s", block.rewind_s, 0, kMaxSeconds);
  keys.read("stop_s", block.stop_s, 0, kMaxSeconds);
  keys.read("rtt_ms", block.rtt_ms, 0, kMaxDelayMs);
  keys.read("link_mbps", block.link_mbps, kLeastMbps, kMaxMbps);
  keys.read("off", block.off);
}

template <class Keys>
void list(Keys& keys, EditBlock& edit) {
  keys.read("at_s", edit.at_s, 0, kMaxSeconds);
  keys.read_choice("do", edit.kind, kEditKindNames);
  keys.read("output", edit.output, 0, kMaxOutputs);
  keys.read("camera", edit.camera, 0, kMaxCameras);
  keys.read("new_folder", edit.new_folder);
  keys.read("late_s", edit.late_s, 0, kMaxSeconds);
  keys.read("stopped_s", edit.stopped_s, 0, kMaxSeconds);
  keys.read("pulls_power", edit.pulls_power);
  keys.read("after_safe", edit.after_safe);
  keys.read_choice("folder", edit.folder, kFolderFateNames);
  keys.read("folder_for_s", edit.folder_for_s, 0, kMaxSeconds);
}

// `event.kind` must be set: it decides which keys there are.
template <class Keys>
void list(Keys& keys, Event& event) {
  constexpr double kMaxStepMs = 1e12;
  keys.read("for_s", event.for_s, 0, kMaxSeconds);
  keys.read("every_s", event.every_s, kLeastInterval, kMaxSeconds);
  if (event.kind == EventKind::kill || event.kind == EventKind::pause) keys.read("gateway", event.gateway);
  switch (event.kind) {
    case EventKind::kill:
    case EventKind::power_loss:
      keys.read_choice("disk", event.disk, kDiskFateNames);
      if (event.kind == EventKind::kill) keys.read("notice_s", event.notice_s, 0, 60);
      break;
    case EventKind::partition:
    case EventKind::unplug:
      if (event.kind == EventKind::unplug) keys.read("network", event.network, 0, 1);
      keys.read_choice("from", event.from, kPeersNames);
      keys.read("one_way", event.one_way);
      break;
    case EventKind::congest:
      keys.read_choice("direction", event.direction, kDirectionNames);
      keys.read("floor_ms", event.floor_ms, 0, kMaxDelayMs);
      keys.read("queue_ms", event.queue_ms, 0, kMaxDelayMs);
      keys.read("clean_share", event.clean_share, 0, 1);
      keys.read("loss", event.loss, 0, 1);
      break;
    case EventKind::throttle:
    case EventKind::slow_cpu:
    case EventKind::slow_disk:
      keys.read("mbps", event.mbps, kLeastMbps, kMaxMbps);
      break;
    case EventKind::restart_encoder:
      keys.read("closes", event.closes);
      break;
    case EventKind::step_clock:
      keys.read("ms", event.ms, -kMaxStepMs, kMaxStepMs);
      break;
    case EventKind::change_drift:
      keys.read("ppm", event.ppm, -kMaxPpm, kMaxPpm);
      break;
    default:
      break;
  }
}

}  // namespace framealign::scenario_keys
