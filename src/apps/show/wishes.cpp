#include "apps/show/wishes.h"

#include <algorithm>

namespace framealign::show {
namespace {

constexpr Duration kLongestReboot = 24h;  // as a recorder's longest rewind, in case the time of day has been set

struct SavedWishes {
  uint64_t boot = 0;
  MachineTime at;
  WallTime day;  // at that moment
  std::vector<RecordingsWishes> all;
  FRAMEALIGN_FIELDS(boot, at, day, all)
};

}  // namespace

std::vector<RecordingsWishes> WishFile::load() {
  const Result<std::string> text = shell_.read(file_);
  std::optional<SavedWishes> saved = text ? wire::decode<SavedWishes>(bytes_of(*text)) : std::nullopt;
  if (!saved) return {};
  const Host& host = shell_.host();
  if (saved->boot != 0 && saved->boot == host.boot_id()) return std::move(saved->all);
  const Duration shift = host.now() - std::clamp(host.wall_now() - saved->day, 0ns, kLongestReboot) - saved->at;
  for (RecordingsWishes& each : saved->all) {
    for (Wish& wish : each.wishes) {
      wish.since += shift;
      if (wish.until != MachineTime::max()) wish.until += shift;
    }
  }
  return std::move(saved->all);
}

bool WishFile::save(const std::vector<RecordingsWishes>& all) {
  std::vector<std::byte> bytes = wire::encode(all);
  if (saved_ == bytes) return true;
  Host& host = shell_.host();
  Result<> written;
  if (all.empty()) {
    shell_.remove(file_);
  } else {
    written = shell_.write(file_, text_of(wire::encode(SavedWishes{host.boot_id(), host.now(), host.wall_now(), all})));
  }
  saved_ = written ? std::optional(std::move(bytes)) : std::nullopt;
  if (!written && std::exchange(problem_, written.error()) != written.error())
    host.log(Severity::warning, "cannot note what the recordings are owed, so edits wait for the nodes: " + problem_);
  return written.has_value();
}

}  // namespace framealign::show
