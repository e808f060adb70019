#include "testbed/check/record_writer.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cerrno>
#include <fstream>

#include "testbed/check/record_format.h"

namespace framealign {
namespace {

constexpr size_t kBufferBytes = size_t{64} << 10;
constexpr Duration kLongestAckWait = 15min;

bool is_record_file(const std::string& name) {
  return name == record::kRunFile ||
         (name.ends_with(".csv") && (name.starts_with("captured-") || name.starts_with("output-")));
}

Result<> clear_folder(const std::filesystem::path& folder) {
  try {
    std::filesystem::create_directories(folder);
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (is_record_file(entry.path().filename().string())) std::filesystem::remove(entry.path());
    }
    return {};
  } catch (const std::filesystem::filesystem_error& error) {
    return failure("cannot write a record in {}: {}", folder.string(), error.code().message());
  }
}

}  // namespace

Result<RecordWriter> RecordWriter::create(const std::filesystem::path& folder, const RunInfo& run) {
  RecordWriter writer;
  writer.folder_ = folder;
  writer.status_ = clear_folder(folder);
  writer.unacked_.resize(run.cameras.size());
  for (size_t machine = 0; machine < run.machines(); ++machine) {
    writer.machines_.push_back(
        {{record::captured_file(folder, machine), fmt::format("{}\n", record::kCapturedHeader)}});
    writer.flush(writer.machines_.back().file, 0);
  }
  for (size_t output = 0; output < run.outputs.size(); ++output) {
    writer.outputs_.push_back({record::output_file(folder, output), fmt::format("{}\n", record::kOutputHeader)});
  }
  if (!writer.status_) return failure("{}", writer.status_.error());
  return writer;
}

void RecordWriter::add(const CaptureBatch& batch) {
  Machine& machine = machines_.at(batch.machine);
  for (const TakenRow& row : batch.taken) {
    unacked_.at(row.camera)[{row.run, row.index}] = machine.written + machine.waiting.size();
    machine.waiting.push_back({row});
  }
  for (const SavedRow& row : batch.saved) {
    std::map<Position, uint64_t>& unacked = unacked_.at(row.camera);
    auto frame = unacked.lower_bound({row.run, row.first});
    for (; frame != unacked.end() && frame->first < Position{row.run, row.end}; frame = unacked.erase(frame)) {
      machine.waiting.at(frame->second - machine.written).acked_ns = to_ns(row.heard);
    }
  }
  write_ready(machine, false);
}

void RecordWriter::write_ready(Machine& machine, bool all) {
  for (; !machine.waiting.empty(); machine.waiting.pop_front(), ++machine.written) {
    const auto& [row, acked_ns] = machine.waiting.front();
    if (acked_ns < 0) {
      if (!all && machine.waiting.back().row.handed - row.handed < kLongestAckWait) return;
      unacked_[row.camera].erase({row.run, row.index});
    }
    fmt::format_to(std::back_inserter(machine.file.buffer), FMT_COMPILE("{},{},{},{},{},{},{},{},{}\n"), row.camera,
                   row.run, row.seq, to_ns(row.captured), row.key ? 1 : 0, row.bytes, row.hash, to_ns(row.handed),
                   acked_ns);
    flush(machine.file, kBufferBytes);
  }
}

void RecordWriter::add(const OutputBatch& batch) {
  if (!batch.is_group) return;
  File& file = outputs_.at(batch.output);
  const std::string group =
      fmt::format("{},{},{},{}", batch.group, to_ns(batch.instant), to_ns(batch.due), to_ns(batch.received));
  const auto out = std::back_inserter(file.buffer);
  for (const OutputRow& row : batch.rows) {
    if (row.kind == RowKind::frame) {
      fmt::format_to(out, FMT_COMPILE("frame,{},{},{},{},-1,{},\n"), group, row.camera, row.run, row.seq, row.hash);
    } else if (row.kind == RowKind::reference) {
      fmt::format_to(out, "reference,{},{},{},{},-1,{},\n", group, row.camera, row.run, row.seq, row.hash);
    } else if (row.kind == RowKind::gap) {
      fmt::format_to(out, "gap,{},{},{},{},{},-1,{}\n", group, row.camera, row.run, row.seq,
                     static_cast<int64_t>(row.last_seq), name_of(row.reason));
    } else {
      fmt::format_to(out, "{},{},{},-1,-1,-1,-1,\n", record::kRowKindNames.at(static_cast<size_t>(row.kind)), group,
                     row.camera);
    }
  }
  flush(file, kBufferBytes);
}

Result<> RecordWriter::finish(const RunInfo& run) {
  for (Machine& machine : machines_) {
    write_ready(machine, true);
    flush(machine.file, 0);
  }
  for (File& file : outputs_) flush(file, 0);
  // Written last and only after the rest, so that a record with rows missing cannot pass for a whole one.
  File summary{folder_ / record::kRunFile, to_json(run)};
  flush(summary, 0);
  return status_;
}

void RecordWriter::flush(File& file, size_t least_bytes) {
  if (file.buffer.size() < least_bytes) return;
  if (status_) {
    std::ofstream out(file.path, std::ios::binary | std::ios::app);
    out << file.buffer;
    out.close();
    if (!out) status_ = failure("cannot write {}: {}", file.path.string(), std::generic_category().message(errno));
  }
  file.buffer.clear();
}

}  // namespace framealign
