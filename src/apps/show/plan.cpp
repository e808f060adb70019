#include "apps/show/plan.h"

#include <algorithm>
#include <map>

#include "apps/cli/media_subcommands.h"
#include "apps/settings/resolve.h"
#include "base/core/camera_choice.h"
#include "base/core/name_pattern.h"

namespace framealign::show {
namespace {

constexpr std::string_view kAfterScheme = "://";
constexpr size_t kMostCamerasInARoll = 1024;  // each machine sends it every second

// Of the paths and queries in its URLs. They choose a stream but may hold its key, so this has only eight bits. Any
// change of one character shows.
uint32_t checksum_of_paths(std::string_view text) {
  constexpr uint32_t kPrime = 251;
  uint32_t sum = 0;
  for (size_t found = text.find(kAfterScheme); found != std::string_view::npos; found = text.find(kAfterScheme)) {
    text.remove_prefix(found + kAfterScheme.size());
    std::string_view url = text.substr(0, text.find(' '));
    if (const size_t at = url.rfind('@'); at != std::string_view::npos) url.remove_prefix(at + 1);
    url.remove_prefix(std::min(url.find_first_of("/?#"), url.size()));
    for (const char letter : url) sum = (sum * 37 + static_cast<unsigned char>(letter)) % kPrime;
  }
  return sum;
}

// Those that it captures or records. If there are more than `most`, they are picked evenly.
std::vector<std::string> cameras_of_part(const Plan& plan, const ShowPart& part, size_t most) {
  std::vector<std::string> all;
  for (const Task& task : plan.tasks) {
    if (task.machine != part.machine || task.runner != part.runner) continue;
    if (task.runner == Runner::agent) all.push_back(task.name);
    if (is_recording(task)) std::ranges::move(cameras_of(task), std::back_inserter(all));
  }
  if (part.runner == Runner::gateway) {
    const CameraChoice recorded(std::exchange(all, {}));
    for (const Task& task : plan.tasks) {
      if (task.runner == Runner::agent && recorded.includes(task.name)) all.push_back(task.name);
    }
  }
  std::vector<std::string> picked(std::min(all.size(), most));
  for (size_t place = 0; place < picked.size(); ++place) picked[place] = all[place * all.size() / picked.size()];
  return picked;
}

}  // namespace

bool Plan::is_standby(const Task& task) const {
  return task.runner == Runner::agent && std::ranges::count(standbys, Standby{task.name, task.machine}) > 0;
}

ShowRoll Plan::roll() const {
  std::map<std::pair<std::string, Runner>, uint32_t> digests;
  for (const Task& task : tasks) {
    // Viewers see the digest, so it must not let them test guesses at a password.
    std::string text = task.name + '\n' + task.command + '\n' + without_secrets(task.encoder);
    if (is_standby(task)) text += "\nstandby";
    std::string whole = task.encoder;
    for (const std::string& word : task.words) {
      text += '\n' + without_secrets(word);
      whole += ' ' + word;
    }
    if (const uint32_t paths = checksum_of_paths(whole); paths != 0) text += '\n' + std::to_string(paths);
    digests[{task.machine, task.runner}] += static_cast<uint32_t>(hash_of(bytes_of(text)));
  }
  for (const std::string& machine : finishing_machines) digests.try_emplace({machine, Runner::agent});
  ShowRoll roll{modified};
  for (const auto& [part, digest] : digests) roll.parts.push_back({part.first, part.second, digest});
  for (ShowPart& part : roll.parts)
    part.cameras = cameras_of_part(*this, part, std::max<size_t>(kMostCamerasInARoll / roll.parts.size(), 1));
  return roll;
}

bool is_recording(const Task& task) { return task.command == cli::kRecordCommand.name; }

std::string key_of(const Task& task) { return is_recording(task) ? task.name + '\n' + task.place : task.name; }

HoldId hold_id_of(const Task& recording) { return show_hold_id(recording.machine, key_of(recording)); }

std::vector<std::string> cameras_of(const Task& task) {
  const auto end_of_options = std::ranges::find(task.words, "--");
  return {std::ranges::next(end_of_options, 1, task.words.end()), task.words.end()};
}

bool has_its_folder(const Task& recording, const Task& former) {
  const auto folder_of = [](const Task& task) { return (std::filesystem::path(task.place) / "").lexically_normal(); };
  return recording.machine == former.machine && folder_of(recording) == folder_of(former);
}

std::vector<std::string> uncovered_cameras(const Plan& plan, const Task& recording, const Identity& key) {
  const std::ranges::subrange selection(std::ranges::find(recording.words, "--"), recording.words.end());
  std::vector<std::string> cameras;
  for (const Task& camera : plan.tasks) {
    const auto takes_it = [&](const std::string& each) { return selects(each, camera.name); };
    if (camera.runner == Runner::agent && !key.may(Action::watch_the_past, camera.name) &&
        std::ranges::any_of(selection, takes_it) && std::ranges::count(selection, camera.name) == 0)
      cameras.push_back(camera.name);
  }
  return cameras;
}

bool changes_its_files(const Task& before, const Task& after) {
  const auto kind_of = [](const Task& task) {
    const auto has = [&](std::string_view word) { return std::ranges::count(task.fixed_words, word); };
    return std::pair(has("--format=mov"), has("--no-audio"));
  };
  return before.command == cli::kRecordCommand.name && after.command == before.command && after.place == before.place &&
         kind_of(after) != kind_of(before);
}

std::string_view block_name(Runner runner) { return runner == Runner::agent ? "camera" : "output"; }

std::filesystem::path camera_pipe(const Address& agent_socket, const std::string& camera) {
  return std::filesystem::absolute(agent_socket.host).parent_path() / "cameras" / (folder_name_for(camera) + ".ts");
}

std::string without_secrets(std::string_view text) {
  std::string safe;
  for (size_t found = text.find(kAfterScheme); found != std::string_view::npos; found = text.find(kAfterScheme)) {
    safe += text.substr(0, found + kAfterScheme.size());
    text.remove_prefix(found + kAfterScheme.size());
    std::string_view url = text.substr(0, text.find(' '));
    text.remove_prefix(url.size());
    // An at sign may end a login or be part of a secret in the query, and a login may hold a question mark.
    const size_t at = url.rfind('@');
    if (at != std::string_view::npos) url.remove_prefix(url.find('?') < at ? url.size() : at + 1);
    safe += url.substr(0, url.find_first_of("/?#"));
  }
  return safe += text;
}

}  // namespace framealign::show
