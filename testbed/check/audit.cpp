#include "testbed/check/audit.h"

#include "testbed/check/checker.h"
#include "testbed/check/record_writer.h"

namespace framealign {
namespace {

class RunAudit final : public Audit {
 public:
  RunAudit(RunInfo run, std::optional<RecordWriter> record)
      : run_(std::move(run)), checker_(run_), record_(std::move(record)), cursors_(run_.outputs.size()) {}

  void take(CaptureBatch batch) override {
    if (record_) record_->add(batch);
    for (const TakenRow& row : batch.taken) {
      if (!row.on_air && row.index == 0) run_.off_air_runs.emplace(row.camera, row.run);
    }
    checker_.take(std::move(batch));
  }

  void take(OutputBatch batch) override {
    if (record_) record_->add(batch);
    if (!batch.cursor.empty()) cursors_.at(batch.output) = std::exchange(batch.cursor, {});
    checker_.take(std::move(batch));
  }

  size_t event_began(const PlannedEvent& event, uint32_t target, TrueTime now) override {
    run_.events.push_back(describe_event(event, target, now));
    checker_.note_event(run_.events.size() - 1);
    return run_.events.size() - 1;
  }

  void event_ended(size_t id, TrueTime now) override {
    if (std::exchange(run_.events.at(id).until, now) != now) checker_.note_event(id);
  }

  void fail(std::string what) override { run_.failures.push_back(std::move(what)); }

  void advance(TrueTime now) override {
    now_ = now;
    checker_.advance(now);
  }

  bool drained() const override { return checker_.drained(); }

  std::string progress() const override {
    const Verdict& verdict = checker_.so_far();
    const std::string stage = now_ < run_.end
                                  ? fmt::format("{:.0f} of {:g} s", std::max(0.0, to_seconds(now_ - run_.start)),
                                                to_seconds(run_.end - run_.start))
                                  : "draining";
    return fmt::format("{}: {} frames saved, {} released, {} violations", stage, verdict.figures.saved.part,
                       verdict.figures.frames_released, verdict.breaches());
  }

  std::vector<std::byte> cursor_of(uint32_t output) const override { return cursors_.at(output); }

  Verdict finish(TrueTime now, std::vector<ProcessUse> processes) override {
    run_.processes = std::move(processes);
    run_.finished = now;
    if (const Result<> written = record_ ? record_->finish(run_) : Result<>(); !written) fail(written.error());
    return checker_.finish(now);
  }

 private:
  RunInfo run_;
  Checker checker_;
  std::optional<RecordWriter> record_;
  std::vector<std::vector<std::byte>> cursors_;
  TrueTime now_{};
};

}  // namespace

Result<std::unique_ptr<Audit>> Audit::open(const Plan& plan, TrueTime capture_start,
                                           const std::optional<std::filesystem::path>& record) {
  RunInfo run = describe_run(plan, capture_start);
  std::optional<RecordWriter> writer;
  if (record) {
    auto created = RecordWriter::create(*record, run);
    if (!created) return failure("{}", created.error());
    writer = std::move(*created);
  }
  return std::make_unique<RunAudit>(std::move(run), std::move(writer));
}

}  // namespace framealign
