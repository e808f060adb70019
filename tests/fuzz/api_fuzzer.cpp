#include <sstream>

#include "replay/made_backend.h"

// Requests to the HTTP API, one on a line: METHOD PATH BODY. An @ stands for the id of the last thing that was made.
namespace framealign::fuzz {
namespace {

void play(const std::string& text) {
  constexpr std::string_view kIdField = R"({"id":")";
  control::MadeBackend backend;
  std::string last_id;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    for (size_t at = line.find('@'); at != std::string::npos; at = line.find('@')) line.replace(at, 1, last_id);
    std::istringstream words(line);
    std::string method;
    std::string path;
    std::string body;
    std::getline(words >> method >> path, body);
    const auto before = backend.everything();
    const WebResponse response = backend.ask({"anna", Role::output, {"red*", "a*"}}, method, path, body);
    invariant(response.status < 300 || (response.status < 500 && backend.everything() == before));
    if (response.body.starts_with(kIdField)) last_id = response.body.substr(kIdField.size(), 16);
  }
  for (const ChannelRequest& request : backend.requests) invariant(request.order.check().has_value());
  if (const auto request = wire::decode<ChannelRequest>(bytes_of(text))) std::ignore = request->order.check();
  Catalog catalog;
  for (const RecordKind kind : {Mark::kKind, Playlist::kKind})
    std::ignore = catalog.merge(CatalogRecord{{kind, 1}, 1, text});
  std::ignore = holds_for(marks_in(catalog));
  std::ignore = playlists_in(catalog);
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::play({data, data + size});
  return 0;
}
