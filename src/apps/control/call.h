#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "apps/control/control_api.h"

// What the API's handlers share. They throw a refusal, which answer_api() turns into a status.
namespace framealign::control {

using Json = nlohmann::ordered_json;

struct Refused : std::runtime_error {
  explicit Refused(const Refusal& refusal) : std::runtime_error(refusal.reason), kind(refusal.kind) {}
  Refusal::Kind kind;
};

template <class... Args>
[[noreturn]] void refuse(Refusal::Kind kind, fmt::format_string<Args...> format, Args&&... args) {
  throw Refused({kind, fmt::format(format, std::forward<Args>(args)...)});
}

template <class T>
T granted(OrRefusal<T> outcome) {
  if (!outcome) throw Refused(outcome.error());
  if constexpr (!std::is_void_v<T>) return std::move(*outcome);
}
void require_valid(const Result<>& check);

// A JSON object of a request. Each refusal begins with the name of its field.
class Fields {
 public:
  Fields(const Json& object, std::initializer_list<std::string_view> known);

  bool has(const std::string& name) const { return object_.contains(name); }
  void exclude(std::initializer_list<const char*> names, std::string_view beside) const;
  const Json& value(const std::string& name) const;
  std::string text(const std::string& name) const;
  std::vector<std::string> texts(const std::string& name) const;
  const Json& list(const std::string& name) const;
  double number(const std::string& name) const;
  int32_t whole_number(const std::string& name) const;
  bool flag(const std::string& name) const;  // false if it is left out

 private:
  const Json& checked(const std::string& name, bool (Json::*is_right)() const, std::string_view kind) const;

  const Json& object_;
};

struct Call {
  const Identity& key;
  const Show& show;
  Backend& backend;
  std::vector<std::string> names;  // the parts of its path that vary
  Json body;

  bool may_see(const std::string& camera) const { return key.may(Action::view_status) || may_use(camera); }
  bool may_use(const std::string& camera) const { return may_control(key, camera); }
  void require_use_of(const std::string& camera) const;
  void require_camera(const std::string& field, const std::string& camera) const;  // that it may use, and that exists

  ClusterTime moment(const Fields& fields, const std::string& name, const std::string& camera) const;
  Json timecode(ClusterTime tick, FrameRate rate) const;
  Json timecode(ClusterTime moment, const std::string& camera) const;  // null if its rate is not known
};

std::string text_of_id(uint64_t id);
uint64_t id_in(const std::string& text);  // 0 if it is none
WebResponse json_response(const Json& body, int status = 200);

Mark find_mark(const Call& call, const std::string& id);
std::vector<Excerpt> excerpts_of_playlist(const Call& call, const std::string& id);

struct Endpoint {
  std::string_view method;
  std::string_view path;  // with * for each part that varies
  WebResponse (*handle)(const Call&);
};
std::vector<Endpoint> channel_endpoints();
std::vector<Endpoint> mark_endpoints();
std::vector<Endpoint> clip_endpoints();

}  // namespace framealign::control
