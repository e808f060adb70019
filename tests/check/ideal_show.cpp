#include "check/ideal_show.h"

#include <algorithm>

#include "testbed/check/encoder_model.h"

namespace framealign {
namespace {

constexpr Duration kTimebaseOffset = 5h;
constexpr Duration kRecorderLag = 2100ms;
constexpr Duration kStep = 100ms;
constexpr Duration kLongestDrain = 200s;

bool is_frame_of(const OutputRow& row, uint32_t camera) { return row.kind == RowKind::frame && row.camera == camera; }

void give_until(TrueTime now, std::span<const OutputBatch>& batches, RowSink& sink) {
  for (; !batches.empty() && batches.front().received <= now; batches = batches.subspan(1)) {
    if (!batches.front().rows.empty()) sink.take(batches.front());
  }
}

}  // namespace

IdealShow::IdealShow(const std::string& scenario) : plan(make_plan(parse_scenario(scenario, "ideal.toml").value())) {
  for (const CameraPlan& camera : plan.cameras) capture(camera);
  std::ranges::stable_sort(frames, {}, [](const Captured& frame) { return frame.row.handed; });
  for (const OutputPlan& output : plan.outputs) release(output);
}

void IdealShow::capture(const CameraPlan& camera) {
  const ClockModel clock({}, {});
  EncoderModel model(camera, clock);
  model.encode(kStart, kStart + plan.duration);
  std::vector<ModelFrame> bundle;
  for (uint64_t first = 0; const auto due = model.next_bundle_due(); first += bundle.size()) {
    model.take_bundle(bundle);
    for (uint64_t place = 0; place < bundle.size(); ++place) {
      const uint64_t seq = first + (place == 0 ? bundle.size() : place) - 1;
      const ModelFrame& frame = bundle[place];
      frames.push_back(
          {{camera.index, kRun, seq, first + place, frame.captured, *due, ~seq - camera.index, 100, frame.key}});
    }
  }
}

void IdealShow::release(const OutputPlan& output) {
  std::vector<OutputBatch>& batches = groups.emplace_back();
  const Duration delay = output.mode == OutputMode::live ? output.delay : kRecorderLag;
  for (const auto& [row, saved, time_to_save] : frames) {
    if (batches.size() <= row.seq) batches.resize(row.seq + 1);
    OutputBatch& batch = batches[row.seq];
    if (batch.rows.empty()) {
      const ClusterTime instant(row.captured.time_since_epoch() + kTimebaseOffset);
      batch = {output.index, true, row.seq, instant, instant + delay, row.captured + delay};
      for (const uint32_t camera : output.cameras) {
        if (row.seq == 0) batch.rows.push_back({.kind = RowKind::add, .camera = camera});
      }
    }
    batch.rows.push_back({.camera = row.camera, .run = kRun, .seq = row.seq, .hash = row.hash});
  }
  OutputBatch closing{output.index,
                      true,
                      batches.size(),
                      batches.back().instant + 1s,
                      batches.back().due + 1s,
                      batches.back().received + 1s};
  for (const CameraPlan& camera : plan.cameras) closing.rows.push_back({.kind = RowKind::drop, .camera = camera.index});
  batches.push_back(closing);
}

OutputRow& IdealShow::frame(uint32_t output, uint32_t camera, uint64_t seq) {
  return *std::ranges::find_if(group(output, seq).rows, [&](const OutputRow& row) { return is_frame_of(row, camera); });
}

void IdealShow::remove_frames(uint32_t output, uint32_t camera, uint64_t first, uint64_t last) {
  for (uint64_t seq = first; seq <= last; ++seq) {
    std::erase_if(group(output, seq).rows, [&](const OutputRow& row) { return is_frame_of(row, camera); });
  }
}

void IdealShow::replace_with_gap(uint32_t output, uint32_t camera, uint64_t first, uint64_t last, GapReason reason) {
  remove_frames(output, camera, first, last);
  group(output, last).rows.push_back({RowKind::gap, reason, camera, kRun, first, last});
}

IdealShow::Captured& IdealShow::captured(uint32_t camera, uint64_t seq) {
  return *std::ranges::find_if(frames,
                               [&](const Captured& at) { return at.row.camera == camera && at.row.seq == seq; });
}

Verdict IdealShow::judge(const std::optional<std::filesystem::path>& record) {
  const std::unique_ptr<Audit> audit = Audit::open(plan, kStart, record).value();
  const TrueTime end = kStart + plan.duration;
  auto frame = frames.begin();
  auto event = plan.events.begin();
  std::vector<std::span<const OutputBatch>> to_come(groups.begin(), groups.end());
  TrueTime now = kStart;
  for (; now < end + kLongestDrain; now += kStep) {
    for (; event != plan.events.end() && kStart + event->at <= now; ++event) {
      audit->event_began(*event, event->event.target.first, kStart + event->at);
    }
    for (; frame != frames.end() && frame->row.handed <= now; ++frame) {
      const TakenRow& row = frame->row;
      CaptureBatch batch{plan.cameras[row.camera].machine, {row}};
      const TrueTime saved_at = row.handed + frame->time_to_save;
      if (frame->saved) batch.saved = {{row.camera, row.run, row.index, row.index + 1, saved_at}};
      audit->take(std::move(batch));
    }
    for (uint32_t machine = 0; frame == frames.end() && machine < plan.machines.size(); ++machine) {
      audit->take(CaptureBatch{.machine = machine, .finished = true});
    }
    for (std::span<const OutputBatch>& batches : to_come) give_until(now, batches, *audit);
    audit->advance(now);
    if (audit->drained() && !drained_after) drained_after = now - end;
  }
  return audit->finish(now, processes);
}

}  // namespace framealign
