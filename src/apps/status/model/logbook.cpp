#include "apps/status/model/logbook.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

// Cuts the end off the list, until it takes no more than its share.
template <class Item>
void fit(std::vector<Item>& items, size_t most_bytes) {
  size_t bytes = 0;
  const auto over = std::ranges::find_if(items, [&](const Item& item) {
    bytes += wire::encoded_size(item);
    return bytes > most_bytes;
  });
  items.erase(over, items.end());
}

ProcessReport outline_of(const ProcessReport& process) {
  return {
      .uptime = process.uptime, .goodbye = process.goodbye, .host = process.host, .key_cameras = process.key_cameras};
}

// In the order of Logbook::keys.
std::vector<ProcessReport*> keyed_processes_in(Logbook& logbook) {
  std::vector<ProcessReport*> processes;
  processes.reserve(logbook.runners.size() + logbook.outputs.size());
  for (ShowReport& runner : logbook.runners) processes.push_back(&runner.process);
  for (OutputReport& output : logbook.outputs) processes.push_back(&output.process);
  return processes;
}

}  // namespace

std::string Logbook::encode() && {
  constexpr size_t kShare = KeepLogbook::kMaxBytes / 10;
  fit(incidents, 2 * kShare);
  fit(dismissals, kShare);
  fit(agents, 2 * kShare);
  fit(outputs, kShare);
  fit(shortfalls, kShare);
  fit(runners, kShare * 3 / 4);
  fit(roll.parts, kShare / 4);
  for (Incident& incident : incidents) incident_names.push_back(std::move(incident.names));
  fit(incident_names, kShare);
  for (const ProcessReport* process : keyed_processes_in(*this)) keys.push_back(process->key_cameras);
  fit(keys, kShare / 4);
  fit(cameras, kShare - wire::encoded_size(Logbook{.majority_spells = majority_spells, .keys = keys}));
  return std::string(text_of(wire::encode(*this)));
}

std::optional<Logbook> Logbook::decode(const std::string& bytes) {
  std::optional<Logbook> logbook = wire::decode<Logbook>(bytes_of(bytes));
  if (!logbook) return std::nullopt;
  std::vector<std::vector<std::string>> names = std::exchange(logbook->incident_names, {});
  names.resize(logbook->incidents.size());
  for (size_t place = 0; place < names.size(); ++place) logbook->incidents[place].names = std::move(names[place]);
  std::vector<std::vector<std::string>> keys = std::exchange(logbook->keys, {});
  const std::vector<ProcessReport*> processes = keyed_processes_in(*logbook);
  for (size_t place = 0; place < std::min(keys.size(), processes.size()); ++place)
    processes[place]->key_cameras = std::move(keys[place]);
  return logbook;
}

AgentReport outline_of(const AgentReport& report, Duration silence) {
  AgentReport outline{.name = report.name,
                      .instance = report.instance,
                      .number = report.number,
                      .uplink = {.unsaved_frames = report.uplink.unsaved_frames},
                      .silence = silence,
                      .process = outline_of(report.process)};
  for (const CameraReport& camera : report.cameras) {
    outline.cameras.push_back({.name = camera.name, .condition = camera.condition});
  }
  return outline;
}

OutputReport outline_of(const OutputReport& report, Duration silence) {
  return {.name = report.name,
          .instance = report.instance,
          .number = report.number,
          .complete = report.complete,
          .delay = report.delay,
          .last_instant = report.last_instant,
          .cameras = report.cameras,
          .frames = report.frames,
          .silence = silence,
          .process = outline_of(report.process)};
}

ShowReport outline_of(const ShowReport& report, Duration silence) {
  return {.name = report.name,
          .instance = report.instance,
          .number = report.number,
          .runner = report.runner,
          .digest = report.digest,
          .tasks = report.runner == Runner::gateway ? report.tasks : std::vector<TaskReport>(),
          .silence = silence,
          .process = outline_of(report.process)};
}

}  // namespace framealign
