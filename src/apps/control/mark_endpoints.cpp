#include "apps/control/call.h"
#include "apps/control/shares.h"
#include "time/clock/era_map.h"

// Marks and playlists are kept in the same way, so most of this is for either.
namespace framealign::control {
namespace {

using enum Refusal::Kind;

template <class T>
constexpr std::string_view kNoun = std::is_same_v<T, Mark> ? "mark" : "playlist";

template <class T>
const std::map<MarkId, T>& all_in(const MarkBook& book) {
  if constexpr (std::is_same_v<T, Mark>) {
    return book.marks();
  } else {
    return book.playlists();
  }
}

std::vector<std::string> cameras_of(const Mark& mark) { return mark.cameras; }

std::vector<std::string> cameras_of(const Playlist& playlist) {
  std::vector<std::string> cameras;
  cameras.reserve(playlist.items.size());
  for (const Playlist::Item& item : playlist.items) cameras.push_back(item.camera);
  return cameras;
}

Mark as_seen(const Call& call, Mark mark) {
  std::erase_if(mark.cameras, [&](const std::string& camera) { return !call.may_see(camera); });
  return mark;
}

template <class T>
bool is_visible(const Call& call, const T& record) {
  const std::vector<std::string> cameras = cameras_of(record);
  return cameras.empty() || std::ranges::any_of(cameras, std::bind_front(&Call::may_see, &call));
}

template <class T>
const T& find(const Call& call, const MarkBook& book, const std::string& id) {
  const auto found = all_in<T>(book).find(id_in(id));
  if (found == all_in<T>(book).end() || !is_visible(call, found->second))
    refuse(unknown, "{}: none has the id {}", kNoun<T>, id);
  return found->second;
}

template <class T>
const T& find_to_use(const Call& call, const MarkBook& book, const std::string& id) {
  const T& record = find<T>(call, book, id);
  if (!std::ranges::all_of(cameras_of(record), std::bind_front(&Call::may_use, &call)))
    refuse(forbidden, "the key \"{}\" does not cover all of that {}'s cameras", call.key.key_name, kNoun<T>);
  return record;
}

// A playlist's cameras say little of whose it is, and an empty one has none.
template <class T>
const T& find_to_change(const Call& call, const MarkBook& book) {
  const T& record = find_to_use<T>(call, book, call.names.front());
  const bool covers_all = call.key.may(Action::administer) || std::ranges::count(call.key.cameras, "*") > 0;
  if (std::is_same_v<T, Playlist> && !covers_all && record.author != call.key.key_name)
    refuse(forbidden, "the key \"{}\" covers only some cameras, so it changes only its own playlists",
           call.key.key_name);
  return record;
}

std::string revision_of(Playlist playlist) {
  playlist.earlier_versions.clear();
  return text_of_id(hash_of(wire::encode(playlist)));
}

Json json_of(const Call& call, MarkId id, const Mark& mark) {
  return {{"id", text_of_id(id)},
          {"name", mark.name},
          {"author", mark.author},
          {"cameras", as_seen(call, mark).cameras},
          {"in", mark.in.time.time_since_epoch() / 1us},
          {"out", mark.out.time.time_since_epoch() / 1us},
          {"in_timecode", call.timecode(mark.in.time, mark.cameras.front())},
          {"out_timecode", call.timecode(mark.out.time, mark.cameras.front())}};
}

Json json_of(const Call& call, MarkId id, const Playlist& playlist) {
  Json items = Json::array();
  for (const Playlist::Item& item : playlist.items) {
    if (call.may_see(item.camera))
      items.push_back({{"mark", text_of_id(item.mark)}, {"camera", item.camera}, {"speed", item.speed}});
  }
  return {{"id", text_of_id(id)},
          {"name", playlist.name},
          {"author", playlist.author},
          {"items", items},
          {"revision", revision_of(playlist)}};
}

// A new one needs every field that has no default.
void edit(const Call& call, const MarkBook& /*book*/, Mark& mark, bool is_new) {
  const Fields fields(call.body, {"name", "cameras", "in", "out"});
  if (is_new || fields.has("name")) mark.name = fields.text("name");
  if (is_new || fields.has("cameras")) {
    mark.cameras = fields.texts("cameras");
    if (mark.cameras.empty()) refuse(invalid, "cameras: it is empty");
    for (const std::string& camera : mark.cameras) call.require_camera("cameras", camera);
  }
  const View& view = *call.show.view;
  if (is_new || fields.has("in")) mark.in = occasion_at(view, call.moment(fields, "in", mark.cameras.front()));
  if (is_new) mark.out = occasion_at(view, std::max(call.show.live, mark.in.time));
  if (fields.has("out")) mark.out = occasion_at(view, call.moment(fields, "out", mark.cameras.front()));
  require_valid(mark.check());
  if (fields.has("out") && mark.out.time < call.show.directory->oldest)
    refuse(conflict, "out: that moment is no longer in the history");
}

Playlist::Item item_in(const Call& call, const MarkBook& book, const Json& object) {
  const Fields fields(object, {"mark", "camera", "speed"});
  const Mark mark = as_seen(call, find<Mark>(call, book, fields.text("mark")));
  const std::string camera = fields.has("camera") ? fields.text("camera") : mark.cameras.front();
  if (std::ranges::count(mark.cameras, camera) == 0)
    refuse(invalid, "camera: {} is not among those of the mark \"{}\"", camera, mark.name);
  call.require_use_of(camera);
  return {id_in(fields.text("mark")), camera, fields.has("speed") ? fields.number("speed") : 1};
}

void edit(const Call& call, const MarkBook& book, Playlist& playlist, bool is_new) {
  const Fields fields(call.body, {"name", "items", "revision"});
  if (fields.has("revision") && fields.text("revision") != revision_of(playlist))
    refuse(conflict, "revision: somebody has changed the playlist since");
  if (is_new || fields.has("name")) playlist.name = fields.text("name");
  if (!fields.has("items")) return;
  playlist.items.clear();
  for (const Json& item : fields.list("items")) playlist.items.push_back(item_in(call, book, item));
}

// The book belongs to another thread, so a refusal must cross back as a value.
template <class Work>
auto caught(const Work& work) -> OrRefusal<decltype(work())> try {
  return work();
} catch (const Refused& refused) {
  return refusal(refused.kind, "{}", refused.what());
}

template <class Read>
auto read_book(const Call& call, const Read& read) {
  OrRefusal<std::invoke_result_t<Read, const MarkBook&>> found;
  granted(call.backend.read_marks([&](const MarkBook& book) { found = caught([&] { return read(book); }); }));
  return granted(std::move(found));
}

void change_book(const Call& call, RecordKey key, const std::function<RecordVersion(MarkBook&)>& change) {
  granted(call.backend.change_marks(key, [&](MarkBook& book) { return caught([&] { return change(book); }); }));
}

// `id` is 0 for a new one.
template <class Make>
WebResponse store(const Call& call, MarkId id, const Make& make) {
  WebResponse response;
  change_book(call, {std::invoke_result_t<Make, const MarkBook&>::kKind, id}, [&](MarkBook& book) {
    const auto record = make(book);
    require_valid(record.check());
    const MarkId stored_as = id != 0 ? id : book.new_id();
    response = json_response(json_of(call, stored_as, record), id != 0 ? 200 : 201);
    return book.put(stored_as, record);
  });
  return response;
}

template <class T>
WebResponse list(const Call& call) {
  const std::map<MarkId, T> all = read_book(call, [](const MarkBook& book) { return all_in<T>(book); });
  std::vector<Json> listed;
  for (const auto& [id, record] : all) {
    if (is_visible(call, record)) listed.push_back(json_of(call, id, record));
  }
  const char* order = std::is_same_v<T, Mark> ? "in" : "name";
  std::ranges::stable_sort(listed, [&](const Json& one, const Json& other) { return one.at(order) < other.at(order); });
  return json_response({{fmt::format("{}s", kNoun<T>), listed}});
}

template <class T>
WebResponse show(const Call& call) {
  const T record = read_book(call, [&](const MarkBook& book) { return find<T>(call, book, call.names.front()); });
  return json_response(json_of(call, id_in(call.names.front()), record));
}

template <class T>
WebResponse add(const Call& call) {
  return store(call, 0, [&](const MarkBook& book) {
    const auto is_own = [&](const auto& each) { return each.second.author == call.key.key_name; };
    const auto own = static_cast<size_t>(std::ranges::count_if(all_in<T>(book), is_own));
    granted(check_share(call.key, {T::kMost, all_in<T>(book).size(), own}, fmt::format("{}s", kNoun<T>), conflict));
    T record{.author = call.key.key_name};
    edit(call, book, record, true);
    return record;
  });
}

template <class T>
WebResponse change(const Call& call) {
  return store(call, id_in(call.names.front()), [&](const MarkBook& book) {
    T record = find_to_change<T>(call, book);
    edit(call, book, record, false);
    return record;
  });
}

WebResponse append_item(const Call& call) {
  return store(call, id_in(call.names.front()), [&](const MarkBook& book) {
    auto playlist = find_to_change<Playlist>(call, book);
    playlist.items.push_back(item_in(call, book, call.body));
    return playlist;
  });
}

template <class T>
WebResponse remove(const Call& call) {
  const MarkId id = id_in(call.names.front());
  change_book(call, {T::kKind, id}, [&](MarkBook& book) {
    find_to_change<T>(call, book);
    for (const auto& [its_id, playlist] : book.playlists()) {
      if (std::is_same_v<T, Mark> && std::ranges::count(playlist.items, id, &Playlist::Item::mark) > 0)
        refuse(conflict, "the playlist \"{}\" has this mark", is_visible(call, playlist) ? playlist.name : "...");
    }
    return book.remove({T::kKind, id});
  });
  return json_response(Json::object());
}

}  // namespace

Mark find_mark(const Call& call, const std::string& id) {
  return read_book(call, [&](const MarkBook& book) { return as_seen(call, find<Mark>(call, book, id)); });
}

std::vector<Excerpt> excerpts_of_playlist(const Call& call, const std::string& id) {
  return read_book(call, [&](const MarkBook& book) {
    std::vector<Excerpt> excerpts;
    for (const Playlist::Item& item : find_to_use<Playlist>(call, book, id).items) {
      // Another gateway may have deleted it just as it was added.
      if (const auto mark = book.marks().find(item.mark); mark != book.marks().end())
        excerpts.push_back({item.camera, mark->second.in.time, mark->second.out.time, item.speed});
    }
    if (excerpts.empty()) refuse(conflict, "playlist: it is empty");
    return excerpts;
  });
}

std::vector<Endpoint> mark_endpoints() {
  return {{"GET", "marks", list<Mark>},
          {"POST", "marks", add<Mark>},
          {"GET", "marks/*", show<Mark>},
          {"PATCH", "marks/*", change<Mark>},
          {"DELETE", "marks/*", remove<Mark>},
          {"GET", "playlists", list<Playlist>},
          {"POST", "playlists", add<Playlist>},
          {"GET", "playlists/*", show<Playlist>},
          {"PATCH", "playlists/*", change<Playlist>},
          {"DELETE", "playlists/*", remove<Playlist>},
          {"POST", "playlists/*/items", append_item}};
}

}  // namespace framealign::control
