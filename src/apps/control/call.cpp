#include "apps/control/call.h"

#include <fmt/ranges.h>

#include <charconv>
#include <cmath>

#include "media/out/timecode.h"
#include "playout/tape/tape.h"
#include "time/clock/time_of_day.h"

namespace framealign::control {
namespace {

using enum Refusal::Kind;

constexpr Duration kFurthestBack = 24h * 365;
constexpr Duration kFurthestAhead = 2s;  // of the live pictures, which trail the present
constexpr size_t kIdDigits = 16;

// Some languages write every number with a point or an exponent.
bool is_whole(const Json& value) { return value.is_number() && value.get<double>() == std::floor(value.get<double>()); }

// A timecode stands for the last moment at which its picture shows, wherever in that period the camera exposes.
Result<ClusterTime> time_named(const std::string& text, const Show& show, const std::string& camera) {
  Duration rest{};
  const auto rate_of_camera = [&](WallTime /*about*/) -> Result<FrameRate> {
    const auto rate = show.directory->rates.find(camera);
    if (rate == show.directory->rates.end())
      return failure("the rate of {} is not known, so give a time of day", camera);
    rest = rate->second.period() / 2 - kSameExposure;
    return rate->second;
  };
  return media::parse_start(text, time_of_day(*show.view, show.live).value_or(WallTime{}), rate_of_camera)
      .map([&](WallTime time) {
        const bool is_past = time <= time_of_day(*show.view, show.live);
        return cluster_time_of(*show.view, time, is_past ? show.live : ClusterTime::max()).value_or(ClusterTime{}) +
               rest;
      });
}

Result<ClusterTime> moment_in(const Json& value, const Show& show, const std::string& camera) {
  if (value.is_string()) return time_named(value.get<std::string>(), show, camera);
  if (value.is_number() && value.get<double>() <= 0 && value.get<double>() > -to_seconds(kFurthestBack))
    return advanced(*show.view, show.live, from_seconds(value.get<double>()));
  if (is_whole(value)) {
    const ClusterTime time(std::llround(std::clamp(value.get<double>(), 0.0, 0x1p52)) * 1us);
    if (time > show.live - kFurthestBack) return time;
  }
  return failure("give seconds before live, such as -5; a time of day or a timecode; or an instant from this API");
}

}  // namespace

void require_valid(const Result<>& check) {
  if (!check) refuse(invalid, "{}", check.error());
}

Fields::Fields(const Json& object, std::initializer_list<std::string_view> known) : object_(object) {
  if (!object.is_object()) refuse(invalid, "a JSON object was expected, and not this {}", object.type_name());
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::count(known, name) > 0) continue;
    if (std::empty(known)) refuse(invalid, "{}: this request takes no fields", name);
    refuse(invalid, "{}: there is no such field, but only {}", name, fmt::join(known, ", "));
  }
}

void Fields::exclude(std::initializer_list<const char*> names, std::string_view beside) const {
  for (const char* name : names) {
    if (has(name)) refuse(invalid, "{}: it cannot go with {}", name, beside);
  }
}

const Json& Fields::value(const std::string& name) const {
  if (!has(name)) refuse(invalid, "{}: it is missing", name);
  return object_.at(name);
}

const Json& Fields::checked(const std::string& name, bool (Json::*is_right)() const, std::string_view kind) const {
  if (!(value(name).*is_right)()) refuse(invalid, "{}: it must be {}", name, kind);
  return value(name);
}

std::string Fields::text(const std::string& name) const { return checked(name, &Json::is_string, "a string"); }
const Json& Fields::list(const std::string& name) const { return checked(name, &Json::is_array, "a list"); }
double Fields::number(const std::string& name) const { return checked(name, &Json::is_number, "a number"); }
bool Fields::flag(const std::string& name) const {
  return has(name) && checked(name, &Json::is_boolean, "true or false").get<bool>();
}

int32_t Fields::whole_number(const std::string& name) const {
  if (!is_whole(value(name))) refuse(invalid, "{}: it must be a whole number", name);
  return static_cast<int32_t>(std::clamp<double>(number(name), INT32_MIN, INT32_MAX));
}

std::vector<std::string> Fields::texts(const std::string& name) const {
  if (!std::ranges::all_of(list(name), [](const Json& item) { return item.is_string(); }))
    refuse(invalid, "{}: it must be a list of strings", name);
  return list(name);
}

void Call::require_use_of(const std::string& camera) const {
  if (!may_use(camera)) refuse(forbidden, "the key \"{}\" does not cover {}", key.key_name, camera);
}

void Call::require_camera(const std::string& field, const std::string& camera) const {
  if (auto valid = check_name(camera); !valid) refuse(invalid, "{}: {}", field, valid.error());
  require_use_of(camera);
  if (!show.offers(camera)) refuse(unknown, "{}: no camera is called {}", field, camera);
}

ClusterTime Call::moment(const Fields& fields, const std::string& name, const std::string& camera) const {
  const Result<ClusterTime> time = moment_in(fields.value(name), show, camera);
  if (!time) refuse(invalid, "{}: {}", name, time.error());
  if (*time > show.live + kFurthestAhead) refuse(invalid, "{}: that moment has yet to come", name);
  return *time;
}

Json Call::timecode(ClusterTime tick, FrameRate rate) const {
  const std::optional<WallTime> time = time_of_day(*show.view, tick);
  return time && plausible_rate(rate) ? Json(media::timecode_of(media::frame_number_at(*time, rate), rate)) : Json();
}

Json Call::timecode(ClusterTime moment, const std::string& camera) const {
  const auto found = show.directory->rates.find(camera);
  return found != show.directory->rates.end() ? timecode(moment, found->second) : Json();
}

std::string text_of_id(uint64_t id) { return fmt::format("{:0{}x}", id, kIdDigits); }

uint64_t id_in(const std::string& text) {
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  return text_of_id(id) == text ? id : 0;
}

WebResponse json_response(const Json& body, int status) {
  return {status, body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n', "application/json"};
}

}  // namespace framealign::control
