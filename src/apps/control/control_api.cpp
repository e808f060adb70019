#include "apps/control/control_api.h"

#include <fmt/ranges.h>

#include <charconv>
#include <ranges>

#include "apps/control/call.h"
#include "base/core/name_pattern.h"
#include "media/common/codec.h"

namespace framealign::control {
namespace {

using enum Refusal::Kind;

constexpr int kDeepestJson = 4;

int status_of(Refusal::Kind kind) {
  switch (kind) {
    case forbidden:
      return 403;
    case unknown:
      return 404;
    case conflict:
      return 409;
    case unavailable:
      return 503;
    default:
      return 400;
  }
}

WebResponse list_cameras(const Call& call) {
  const Directory& directory = *call.show.directory;
  Json cameras = Json::array();
  for (const auto& [name, online] : directory.cameras) {
    if (!call.may_see(name) || !call.show.offers(name)) continue;
    const auto rate = directory.rates.find(name);
    cameras.push_back(
        {{"name", name},
         {"online", online},
         {"fps", rate != directory.rates.end() ? Json(1.0 * rate->second.frames / rate->second.seconds) : Json()},
         {"sound", directory.sounds.contains(media::track_name(name, 1))}});
  }
  return json_response({{"live", call.show.live.time_since_epoch() / 1us},
                        {"oldest", directory.oldest.time_since_epoch() / 1us},
                        {"cameras", cameras}});
}

const std::vector<Endpoint>& all_endpoints() {
  static const std::vector<Endpoint> kAll = [] {
    std::vector<Endpoint> all{{"GET", "cameras", list_cameras}};
    for (const auto& some : {channel_endpoints(), mark_endpoints(), clip_endpoints()})
      all.insert(all.end(), some.begin(), some.end());
    return all;
  }();
  return kAll;
}

std::string unescaped(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at]);
    if (byte == '%') {
      const std::string digits(text.substr(at + 1, 2));
      const char* end = digits.data() + digits.size();
      if (digits.size() != 2 || std::from_chars(digits.data(), end, byte, 16).ptr != end)
        refuse(invalid, "the path has a % without two hexadecimal digits");
      at += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

std::vector<std::string> parts_of(std::string_view path) {
  std::vector<std::string> parts;
  for (size_t start = 0; start <= path.size();) {
    const size_t end = std::min(path.find('/', start), path.size());
    parts.push_back(unescaped(path.substr(start, end - start)));
    start = end + 1;
  }
  return parts;
}

// Those that the pattern leaves open, if it fits.
std::optional<std::vector<std::string>> names_in(const std::vector<std::string>& parts, std::string_view pattern) {
  const std::vector<std::string> expected = parts_of(pattern);
  if (expected.size() != parts.size()) return std::nullopt;
  std::vector<std::string> names;
  for (size_t place = 0; place < parts.size(); ++place) {
    if (parts[place].empty() || (expected[place] != "*" && expected[place] != parts[place])) return std::nullopt;
    if (expected[place] == "*") names.push_back(parts[place]);
  }
  return names;
}

Json parsed(const std::string& body) try {
  const auto check_depth = [](int depth, Json::parse_event_t /*event*/, const Json& /*value*/) {
    if (depth > kDeepestJson) refuse(invalid, "the body is nested too deeply");
    return true;
  };
  return body.empty() ? Json::object() : Json::parse(body, check_depth);
} catch (const Json::exception& error) {
  refuse(invalid, "the body is not JSON: {}", error.what());
}

}  // namespace

bool Show::offers(const std::string& camera) const {
  return directory->cameras.contains(camera) &&
         std::ranges::any_of(offered, [&](const std::string& pattern) { return selects(pattern, camera); });
}

WebResponse api_error(int status, std::string_view reason) { return json_response({{"error", reason}}, status); }

WebResponse answer_api(const WebRequest& request, const Identity& key, const Show& show, Backend& backend) try {
  if (!key.may(Action::watch) && !key.may(Action::view_status))
    refuse(forbidden, "the key \"{}\" may not use this API", key.key_name);
  if (request.method != "GET" && !key.may(Action::watch) && !key.may(Action::administer))
    refuse(forbidden, "the key \"{}\" may only look", key.key_name);
  const std::vector<std::string> parts = parts_of(std::string_view(request.path).substr(kApiRoot.size()));
  std::vector<std::string_view> methods;
  for (const Endpoint& endpoint : all_endpoints()) {
    std::optional<std::vector<std::string>> names = names_in(parts, endpoint.path);
    if (!names) continue;
    if (endpoint.method == request.method)
      return endpoint.handle({key, show, backend, std::move(*names), parsed(request.body)});
    methods.push_back(endpoint.method);
  }
  if (methods.empty()) refuse(unknown, "there is nothing at {}; /openapi.yaml lists what there is", request.path);
  return api_error(405, fmt::format("{} takes only {}", request.path, fmt::join(methods, ", ")));
} catch (const Refused& refused) {
  return api_error(status_of(refused.kind), refused.what());
}

}  // namespace framealign::control
