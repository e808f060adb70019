#include "apps/multiview/directory.h"

#include <algorithm>

#include "apps/status/survey/printable.h"
#include "media/common/codec.h"

namespace framealign::multiview {
namespace {

constexpr Duration kOfflineAfter = 3s;

// The report of a camera that has closed does not give its format.
bool is_named_as_sound(const std::string& name) {
  const std::string camera = name.substr(0, name.rfind('.'));
  for (size_t track = 1; track < media::kMaxTracks; ++track) {
    if (name == media::track_name(camera, track)) return true;
  }
  return false;
}

}  // namespace

void DirectoryKeeper::note(const AgentReport& agent, MachineTime now) {
  const auto sent_at = [this](const std::string& name, MachineTime time) {
    MachineTime& last = last_sent_.try_emplace(name, time).first->second;
    last = std::max(last, time);
  };
  for (const CameraReport& camera : agent.cameras) {
    const std::optional<media::Codec> codec = media::codec_of(camera.format);
    if (codec ? media::is_video(*codec) : !is_named_as_sound(camera.name)) {
      sent_at(camera.name, now - agent.silence);
      if (plausible_rate(camera.rate)) rates_[camera.name] = camera.rate;
    } else {
      sounds_.insert(camera.name);
    }
  }
  for (const ClosedCamera& camera : agent.closed) {
    if (!is_named_as_sound(camera.name)) sent_at(camera.name, now - agent.silence - camera.since);
  }
}

std::optional<Directory> DirectoryKeeper::update(const std::vector<NodeAnswer>& answers,
                                                 const std::set<std::string>& stored, MachineTime now,
                                                 ClusterTime archived_from) {
  std::optional<ClusterTime> oldest;
  ClusterTime horizon{};
  for (const NodeAnswer& answer : answers) {
    if (!answer.report) continue;
    for (const AgentReport& agent : answer.report->agents) note(agent, now);
    const StoreReport& store = answer.report->store;
    oldest = std::min(oldest.value_or(ClusterTime::max()),
                      store.oldest != ClusterTime{} ? store.oldest : ClusterTime::max());
    horizon = std::max(horizon, store.horizon);
  }
  if (!oldest && archived_from == ClusterTime::max()) return std::nullopt;
  Directory directory{.oldest = std::min(std::max(oldest.value_or(archived_from), horizon), archived_from)};
  if (directory.oldest == ClusterTime::max()) directory.oldest = horizon;
  std::erase_if(last_sent_, [now](const auto& entry) { return entry.second < now - kRememberAgents; });
  for (const auto& [name, time] : last_sent_) directory.cameras.emplace(name, time > now - kOfflineAfter);
  for (const std::string& name : stored) {
    std::string shown = name;
    make_printable(shown);
    if (shown != name && !stored.contains(shown)) directory.true_names.emplace(shown, name);
    if (is_named_as_sound(shown)) sounds_.insert(shown);
    if (!sounds_.contains(shown)) directory.cameras.emplace(shown, false);
  }
  std::erase_if(rates_, [&](const auto& entry) { return !directory.cameras.contains(entry.first); });
  std::tie(directory.rates, directory.sounds) = std::tie(rates_, sounds_);
  return directory;
}

}  // namespace framealign::multiview
