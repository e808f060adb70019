#include <fstream>
#include <sstream>

#include "testbed/check/audit.h"
#include "testbed/check/checker.h"
#include "testbed/check/csv_reader.h"
#include "testbed/check/record_format.h"

namespace framealign {
namespace {

using checking::kNever;

constexpr Duration kStep = 100ms;
constexpr int64_t kLatestNs = int64_t{1} << 62;

Duration time_in(CsvReader& file, size_t column) {
  const auto ns = file.number<int64_t>(column);
  if (ns >= -1 && ns < kLatestNs) return Duration(ns);
  file.reject(column);
  return {};
}

uint32_t camera_in(CsvReader& file, size_t column, const RunInfo& run) {
  const auto camera = file.number<uint32_t>(column);
  if (camera >= run.cameras.size()) file.reject(column);
  return camera;
}

// One file, as the batches that its client once sent.
class RecordedClient {
 public:
  RecordedClient(const std::filesystem::path& path, std::string_view header) : file_(path, header) {}
  virtual ~RecordedClient() = default;
  // Passes on the rows up to `time`, and gives the time of the next.
  virtual TrueTime play_until(TrueTime time, RowSink& sink) = 0;
  const Result<>& status() const { return file_.status(); }

 protected:
  CsvReader& file() { return file_; }

 private:
  CsvReader file_;
};

class RecordedGenerator final : public RecordedClient {
 public:
  RecordedGenerator(const std::filesystem::path& folder, const RunInfo& run, uint32_t machine)
      : RecordedClient(record::captured_file(folder, machine), record::kCapturedHeader), run_(run), machine_(machine) {
    read_next();
  }

  TrueTime play_until(TrueTime time, RowSink& sink) override {
    CaptureBatch batch{.machine = machine_};
    for (; next_ && next_->handed <= time; read_next()) {
      batch.taken.push_back(*next_);
      if (to_ns(acked_) >= 0)
        batch.saved.push_back({next_->camera, next_->run, next_->index, next_->index + 1, acked_});
    }
    sink.take(std::move(batch));
    return next_ ? next_->handed : kNever;
  }

 private:
  enum Column : uint8_t { camera, run, seq, true_ns, key, bytes, hash, handed_ns, acked_ns };

  void read_next() {
    next_.reset();
    if (!file().next_row()) return;
    TakenRow row{.camera = camera_in(file(), camera, run_),
                 .run = file().number<RunId>(run),
                 .seq = file().number<uint64_t>(seq),
                 .captured = TrueTime(time_in(file(), true_ns)),
                 .handed = TrueTime(time_in(file(), handed_ns)),
                 .hash = file().number<uint64_t>(hash),
                 .bytes = file().number<uint32_t>(bytes),
                 .key = file().number<uint8_t>(key) != 0};
    acked_ = TrueTime(time_in(file(), acked_ns));
    // A camera's rows are in decode order.
    Position& position = positions_[row.camera];
    if (position.run != row.run) position = {row.run, 0};
    row.index = position.index++;
    row.on_air = !run_.off_air_runs.contains({row.camera, row.run});
    if (status()) next_ = row;
  }

  const RunInfo& run_;
  uint32_t machine_;
  std::map<uint32_t, Position> positions_;
  std::optional<TakenRow> next_;
  TrueTime acked_{};
};

class RecordedViewer final : public RecordedClient {
 public:
  RecordedViewer(const std::filesystem::path& folder, const RunInfo& run, uint32_t output)
      : RecordedClient(record::output_file(folder, output), record::kOutputHeader), run_(run), next_{.output = output} {
    read_next();
  }

  TrueTime play_until(TrueTime time, RowSink& sink) override {
    while (row_ && next_.received <= time) {
      OutputBatch batch = next_;
      const auto key_of = [](const OutputBatch& of) { return std::tie(of.group, of.instant, of.received); };
      for (; row_ && key_of(next_) == key_of(batch); read_next()) batch.rows.push_back(*row_);
      sink.take(std::move(batch));
    }
    return row_ ? next_.received : kNever;
  }

 private:
  enum Column : uint8_t { kind, group, instant_ns, due_ns, received_ns, camera, run, seq, last_seq, hash, reason };

  void read_next() {
    row_.reset();
    if (!file().next_row()) return;
    next_.group = file().number<uint64_t>(group);
    next_.instant = ClusterTime(time_in(file(), instant_ns));
    next_.due = ClusterTime(time_in(file(), due_ns));
    next_.received = TrueTime(time_in(file(), received_ns));
    const auto* name = std::ranges::find(record::kRowKindNames, file().text(kind));
    if (name == record::kRowKindNames.end()) file().reject(kind);
    OutputRow row{.kind = static_cast<RowKind>(name - record::kRowKindNames.begin()),
                  .camera = camera_in(file(), camera, run_)};
    if (row.has_payload() || row.kind == RowKind::gap) {
      row.run = file().number<RunId>(run);
      row.seq = file().number<uint64_t>(seq);
    }
    if (row.has_payload()) row.hash = file().number<uint64_t>(hash);
    if (row.kind == RowKind::gap) {
      row.last_seq = static_cast<uint64_t>(file().number<int64_t>(last_seq));
      row.reason = read_reason();
    }
    if (status()) row_ = row;
  }

  GapReason read_reason() {
    for (uint8_t number = 0; number < kGapReasons; ++number) {
      if (name_of(static_cast<GapReason>(number)) == file().text(reason)) return static_cast<GapReason>(number);
    }
    file().reject(reason);
    return GapReason::lost;
  }

  const RunInfo& run_;
  OutputBatch next_;  // the group of `row_`
  std::optional<OutputRow> row_;
};

Result<RunInfo> load_run(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / record::kRunFile;
  std::ifstream file(path);
  std::ostringstream text;
  if (!(text << file.rdbuf()))
    return failure("cannot read {}: is this the folder of a finished record?", path.string());
  return parse_run_json(text.view()).map_error([&](const std::string& why) { return path.string() + ": " + why; });
}

}  // namespace

Result<Verdict> verify_record(const std::filesystem::path& folder, Duration reference_error) {
  const Result<RunInfo> run = load_run(folder);
  if (!run) return failure("{}", run.error());
  std::vector<std::unique_ptr<RecordedClient>> clients;
  clients.reserve(run->machines() + run->outputs.size());
  for (uint32_t machine = 0; machine < run->machines(); ++machine) {
    clients.push_back(std::make_unique<RecordedGenerator>(folder, *run, machine));
  }
  for (uint32_t output = 0; output < run->outputs.size(); ++output) {
    clients.push_back(std::make_unique<RecordedViewer>(folder, *run, output));
  }

  Checker checker(*run, reference_error);
  TrueTime now = run->start;
  for (TrueTime next = now; next != kNever;) {
    now = std::max(now + kStep, next);
    next = kNever;
    for (const auto& client : clients) {
      next = std::min(next, client->play_until(now, checker));
      if (!client->status()) return failure("{}", client->status().error());
    }
    checker.advance(now);
  }
  return checker.finish(run->finished.value_or(std::max(now, run->end)));
}

}  // namespace framealign
