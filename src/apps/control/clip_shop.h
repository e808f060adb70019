#pragma once

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <mutex>

#include "base/wire/channel_messages.h"
#include "base/wire/marks.h"

namespace framealign::control {

struct Clip {
  enum class State : uint8_t { cutting, ready, failed };
  static constexpr auto kLayout = wire::Layout::growable;

  Mark span;
  bool with_sound = true;
  State state = State::cutting;
  std::string error;
  FRAMEALIGN_FIELDS(span, with_sound, state, error)
};

// Cuts clips in the background, and keeps each in a folder of its own until it is removed. Any thread may call it.
class ClipShop {
 public:
  using Cut = std::function<Result<>(const Clip&, const std::filesystem::path& folder)>;

  ClipShop(std::filesystem::path folder, Cut cut);  // with the clips that are there

  OrRefusal<uint64_t> add(const Clip& clip, const Identity& author);
  OrRefusal<> remove(uint64_t id);
  std::map<uint64_t, Clip> clips() const;
  std::vector<std::filesystem::path> files_of(uint64_t id) const;
  OrRefusal<std::shared_ptr<const void>> seat_for_download(const Identity& key);  // taken while that is held

 private:
  std::filesystem::path path_of(uint64_t id, std::string_view extension = "") const;
  Result<> save(uint64_t id, const Clip& clip);

  const std::filesystem::path folder_;
  const Cut cut_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Clip> clips_;
  std::vector<std::weak_ptr<const std::string>> downloads_;  // the name of each one's key
  asio::thread_pool cutters_{2};
};

}  // namespace framealign::control
