#include "testbed/check/viewer.h"

#include <algorithm>
#include <iterator>

#include "playout/complete/start_output.h"
#include "testbed/plain/output_gateway.h"
#include "testbed/plain/plain_client.h"
#include "testbed/scenario/text_number.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

class OutputViewer final : public Viewer {
 public:
  OutputViewer(Host& host, const Plan& plan, ViewerOptions options, RowSink& rows)
      : host_(host),
        plan_(plan),
        planned_(plan.outputs[options.output]),
        options_(std::move(options)),
        sink_(rows),
        cameras_(planned_.cameras),
        timer_(host.make_timer([this] { wake(); })) {
    timer_->set(host.now());
  }

  void close() override {
    timer_->cancel();
    // One that was paused as it restarted has yet to take up its cursor.
    if (!output_ && !options_.cursor.empty()) std::ignore = subscribe();
    if (output_) {
      take_groups();
      ask(RowKind::asked_to_drop, cameras_);
      if (const Group* last = output_->close()) record(*last);
      output_.reset();
    }
    sink_.take(OutputBatch{.output = planned_.index, .is_group = false, .received = now(), .finished = true});
  }

 private:
  TrueTime now() const { return options_.true_now(); }
  TrueTime start_time() const { return options_.capture_start + planned_.start; }
  TrueTime next_repick() const {
    if (!planned_.repick_every) return TrueTime::max();
    const TrueTime next = start_time() + (*planned_.repick_every * (repicks_ + 1));
    return next < options_.capture_start + plan_.duration ? next : TrueTime::max();
  }

  void wake() {
    const bool started = planned_.start == 0s || now() >= start_time();
    if (started) {
      const std::vector<uint32_t> before = cameras_;
      while (now() >= next_repick()) cameras_ = repick(plan_, planned_, static_cast<uint64_t>(++repicks_), cameras_);
      if (output_) {
        change_cameras(before);
      } else if (const Result<> subscribed = subscribe(); !subscribed) {
        host_.log(Severity::error, subscribed.error());
        return;
      }
    }
    // The machine's clock may run a little fast, so this can fire early and be set again.
    const TrueTime next = started ? next_repick() : start_time();
    if (next != TrueTime::max()) timer_->set(host_.now() + std::min<Duration>(next - now(), 1s) + 1us);
  }

  Result<> subscribe() {
    OutputOptions subscription = options_.subscription;
    subscription.cursor = options_.cursor;
    subscription.cameras.clear();
    for (const uint32_t camera : cameras_) subscription.cameras.push_back(plan_.cameras[camera].name);
    ask(RowKind::asked_to_add, cameras_);
    const auto on_ready = [this] { take_groups(); };
    auto output = planned_.through_gateway
                      ? start_plain_client(host_, subscription, {OutputGateway::socket_of(planned_.index)}, on_ready)
                      : start_output(host_, subscription, on_ready);
    if (!output) return failure("{} cannot subscribe: {}", subscription.name, output.error());
    output_ = std::move(*output);
    if (planned_.restarts) output_->set_resumes(Resumes::always);
    if (!options_.cursor.empty() && repicks_ > 0) {
      // The cursor may be from before any number of repicks.
      drop(without(all_cameras(), cameras_));
      add(cameras_);
    }
    return {};
  }

  std::vector<uint32_t> all_cameras() const {
    std::vector<uint32_t> cameras = plan_.by_popularity;
    std::ranges::sort(cameras);
    return cameras;
  }

  static std::vector<uint32_t> without(const std::vector<uint32_t>& cameras, const std::vector<uint32_t>& others) {
    std::vector<uint32_t> rest;
    std::ranges::set_difference(cameras, others, std::back_inserter(rest));
    return rest;
  }

  void change_cameras(const std::vector<uint32_t>& before) {
    drop(without(before, cameras_));
    add(without(cameras_, before));
  }

  void add(const std::vector<uint32_t>& cameras) {
    ask(RowKind::asked_to_add, cameras);
    for (const uint32_t camera : cameras) {
      const Result<> added = output_->add_camera(plan_.cameras[camera].name);
      if (!added) host_.log(Severity::debug, added.error());  // the checker sees whether it mattered
    }
  }

  void drop(const std::vector<uint32_t>& cameras) {
    ask(RowKind::asked_to_drop, cameras);
    for (const uint32_t camera : cameras) output_->drop_camera(plan_.cameras[camera].name);
  }

  void ask(RowKind kind, const std::vector<uint32_t>& cameras) {
    OutputBatch batch{.output = planned_.index, .is_group = false, .received = now()};
    for (const uint32_t camera : cameras) batch.rows.push_back({.kind = kind, .camera = camera});
    if (!cameras.empty()) sink_.take(std::move(batch));
  }

  void take_groups() {
    while (const Group* group = output_ ? output_->next() : nullptr) record(*group);
  }

  void record(const Group& group) {
    OutputBatch batch{
        .output = planned_.index, .group = group.number, .instant = group.instant, .due = group.due, .received = now()};
    std::vector<OutputRow>& rows = batch.rows;
    rows.reserve(group.frames.size() + group.gaps.size() + group.late.size());
    for (const Camera* camera : group.added) rows.push_back({.kind = RowKind::add, .camera = index_of(*camera)});
    for (const Gap& gap : group.gaps) {
      rows.push_back({RowKind::gap, gap.reason, index_of(*gap.camera), gap.run, gap.first_seq, gap.last_seq});
    }
    for (const Frame& frame : group.late_references) rows.push_back(row_of(RowKind::reference, frame));
    for (const Frame& frame : group.frames) rows.push_back(row_of(RowKind::frame, frame));
    for (const Camera* camera : group.late) rows.push_back({.kind = RowKind::late, .camera = index_of(*camera)});
    for (const Camera* camera : group.dropped) rows.push_back({.kind = RowKind::drop, .camera = index_of(*camera)});
    if (rows.empty()) return;
    if (!group.frames.empty())
      batch.time_of_day = time_of_day(output_->view(), group.instant, group.era).value_or(WallTime{});
    if (planned_.restarts) batch.cursor = output_->cursor();
    sink_.take(std::move(batch));
  }

  OutputRow row_of(RowKind kind, const Frame& frame) {
    return {.kind = kind,
            .camera = index_of(*frame.camera),
            .run = frame.header.run,
            .seq = frame.header.seq,
            .hash = planned_.rehash ? hash_of(frame.payload.view()) : frame.header.hash,
            .bound = std::chrono::microseconds(frame.header.bound_us)};
  }

  uint32_t index_of(const Camera& camera) {
    if (camera.number >= indexes_.size()) indexes_.resize(camera.number + 1);
    std::optional<uint32_t>& index = indexes_[camera.number];
    if (!index) index = number_from<uint32_t>(split_at(camera.name, '-').second);
    return index.value_or(UINT32_MAX);
  }

  Host& host_;
  const Plan& plan_;
  const OutputPlan& planned_;
  ViewerOptions options_;
  RowSink& sink_;
  std::vector<uint32_t> cameras_;  // wanted now
  int64_t repicks_ = 0;
  std::vector<std::optional<uint32_t>> indexes_;  // each camera's in the plan, by its number at the output
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Output> output_;
};

}  // namespace

std::unique_ptr<Viewer> Viewer::start(Host& host, const Plan& plan, ViewerOptions options, RowSink& rows) {
  return std::make_unique<OutputViewer>(host, plan, std::move(options), rows);
}

}  // namespace framealign
