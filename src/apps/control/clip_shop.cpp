#include "apps/control/clip_shop.h"

#include <asio/post.hpp>
#include <random>
#include <ranges>

#include "apps/control/call.h"
#include "apps/control/shares.h"
#include "platform/access/files.h"

namespace framealign::control {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostClips = 1024;
constexpr size_t kMostDownloads = 64;
constexpr std::string_view kNoteExtension = ".clip";

std::vector<fs::path> contents_of(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); !error && each != fs::directory_iterator(); each.increment(error))
    paths.push_back(each->path());
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

ClipShop::ClipShop(fs::path folder, Cut cut) : folder_(std::move(folder)), cut_(std::move(cut)) {
  for (const fs::path& path : contents_of(folder_)) {
    const uint64_t id = path.extension() == kNoteExtension ? id_in(path.stem()) : 0;
    std::optional<Clip> clip = id != 0 ? wire::decode<Clip>(bytes_of(read_file(path).value_or(""))) : std::nullopt;
    if (!clip || !clip->span.check()) continue;
    if (clip->state == Clip::State::cutting)
      std::tie(clip->state, clip->error) = std::pair(Clip::State::failed, "the multiview stopped");
    clips_[id] = std::move(*clip);
  }
}

fs::path ClipShop::path_of(uint64_t id, std::string_view extension) const {
  return folder_ / text_of_id(id).append(extension);
}

Result<> ClipShop::save(uint64_t id, const Clip& clip) {
  return make_private_folder(folder_).and_then([&] {
    return write_private_file(path_of(id, kNoteExtension), std::string(text_of(wire::encode(clip))), IfExists::replace);
  });
}

OrRefusal<uint64_t> ClipShop::add(const Clip& clip, const Identity& author) {
  std::random_device random;
  const uint64_t id = std::uniform_int_distribution<uint64_t>(1)(random);
  const std::scoped_lock held(mutex_);
  const auto is_own = [&](const auto& each) { return each.second.span.author == author.key_name; };
  const PoolUse use{kMostClips, clips_.size(), static_cast<size_t>(std::ranges::count_if(clips_, is_own))};
  if (auto room = check_share(author, use, "clips", Refusal::Kind::conflict); !room)
    return tl::unexpected(room.error());
  if (auto saved = save(id, clip); !saved) return refusal(Refusal::Kind::unavailable, "{}", saved.error());
  clips_[id] = clip;
  asio::post(cutters_, [this, id, cut = clip]() mutable {
    const Result<> outcome = cut_(cut, path_of(id));
    cut.state = outcome ? Clip::State::ready : Clip::State::failed;
    if (!outcome) cut.error = outcome.error();
    std::ignore = save(id, cut);  // then it only counts as failed after a restart
    const std::scoped_lock held_again(mutex_);
    clips_[id] = std::move(cut);
  });
  return id;
}

OrRefusal<> ClipShop::remove(uint64_t id) {
  const std::scoped_lock held(mutex_);
  if (const auto found = clips_.find(id); found != clips_.end() && found->second.state == Clip::State::cutting)
    return refusal(Refusal::Kind::conflict, "the clip is still being cut");
  std::error_code error;
  fs::remove_all(path_of(id), error);
  if (!error) fs::remove(path_of(id, kNoteExtension), error);
  if (error) return refusal(Refusal::Kind::unavailable, "cannot remove the clip: {}", error.message());
  clips_.erase(id);
  return {};
}

std::map<uint64_t, Clip> ClipShop::clips() const {
  const std::scoped_lock held(mutex_);
  return clips_;
}

std::vector<fs::path> ClipShop::files_of(uint64_t id) const { return contents_of(path_of(id)); }

OrRefusal<std::shared_ptr<const void>> ClipShop::seat_for_download(const Identity& key) {
  const std::scoped_lock held(mutex_);
  std::erase_if(downloads_, [](const auto& seat) { return seat.expired(); });
  const auto is_own = [&](const auto& seat) {
    const auto name = seat.lock();
    return name && *name == key.key_name;
  };
  const PoolUse use{kMostDownloads, downloads_.size(), static_cast<size_t>(std::ranges::count_if(downloads_, is_own))};
  return check_share(key, use, "downloads under way", Refusal::Kind::unavailable).map([&] {
    const auto seat = std::make_shared<const std::string>(key.key_name);
    downloads_.push_back(seat);
    return std::shared_ptr<const void>(seat);
  });
}

}  // namespace framealign::control
