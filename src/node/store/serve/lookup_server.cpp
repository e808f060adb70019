#include "node/store/serve/lookup_server.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {

Result<> LookupServer::add(const Lookup& request) {
  if (!link_.peer().may(Action::watch, request.camera)) return failure("this key may not watch that camera");
  if (auto read = store_.require_history(); !read) return read;
  return line_.add(request);
}

void LookupServer::look_up(const Lookup& request) {
  const StoredCamera* camera = store_.find_camera(request.camera);
  if (camera == nullptr) return look_through(request, {});
  const uint64_t from = request.seq - std::min<uint64_t>(request.seq, kMaxBundleFrames);
  const Shelf::Piece* piece = camera->shelf.first_from({request.run, from});
  if (piece != nullptr && piece->entries.start() <= Position{request.run, from + (2 * kMaxBundleFrames)})
    return store_.chapters().load({piece->segment}, lifetime_.guard([this, request] { look_up(request); }));
  look_through(request, camera->index.bundles_around({request.run, request.seq}));
}

void LookupServer::look_through(const Lookup& request, std::vector<Position> places) {
  StoredCamera* camera = store_.find_camera(request.camera);
  const auto answer_with = [this, request](const Entry& entry) {
    if (entry.header.seq != request.seq || entry.header.kind == EntryKind::end) return false;
    line_.note_answered();
    send_(Found{request.ticket, true, {entry.header}}, entry.payload);
    return true;
  };
  while (camera != nullptr && !places.empty()) {
    const Position position = places.back();
    places.pop_back();
    const Held* held = camera->index.find(position);
    if (held == nullptr || held->in_memory == nullptr) {
      auto examine = [this, request, places, answer_with](const std::vector<std::optional<Entry>>& entries) {
        const std::optional<Entry>& entry = entries.front();
        if (!entry || !answer_with(*entry)) look_through(request, places);
      };
      store_.read({{camera, position}}, lifetime_.guard(std::move(examine)));
      return;
    }
    if (answer_with(*held->in_memory)) return;
  }
  line_.note_answered();
  send_(Found{request.ticket}, {});
}

}  // namespace framealign
