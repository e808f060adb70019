#pragma once

#include <set>

#include "apps/control/clip_shop.h"
#include "apps/web/web_server.h"
#include "cluster/links/mark_book.h"

// The HTTP API that docs/openapi.yaml describes.
namespace framealign::control {

inline constexpr std::string_view kApiRoot = "/api/v1/";

// What the nodes say of the show.
struct Directory {
  std::map<std::string, bool> cameras;            // each with whether an agent sends it now
  ClusterTime oldest{};                           // history is whole from here
  std::map<std::string, std::string> true_names;  // of those that a page knows by another, since theirs is not text
  std::map<std::string, FrameRate> rates;         // of those that have been heard
  std::set<std::string> sounds;
  bool has_stored_cameras = true;  // the nodes have listed those that no agent sends

  const std::string& true_name(const std::string& shown) const {
    const auto found = true_names.find(shown);
    return found != true_names.end() ? found->second : shown;
  }
};

// As it stands when a request comes.
struct Show {
  std::shared_ptr<const Directory> directory;
  std::shared_ptr<const View> view;
  ClusterTime live{};                     // the instant of the newest live pictures
  std::vector<std::string> offered{"*"};  // names or patterns, which limit every key

  bool offers(const std::string& camera) const;
};

// What the API acts on. Several threads call it at once, and each call may block for some seconds.
class Backend {
 public:
  using ChangeMarks = std::function<OrRefusal<RecordVersion>(MarkBook&)>;

  virtual ~Backend() = default;
  virtual OrRefusal<ChannelAnswer> ask_router(const ChannelRequest& request) = 0;
  virtual OrRefusal<> read_marks(const std::function<void(const MarkBook&)>& read) = 0;
  // And waits until that is stored. The key's author is 0 for a new record. `change` may be called more than once.
  virtual OrRefusal<> change_marks(RecordKey key, const ChangeMarks& change) = 0;
  virtual ClipShop& clips() = 0;
};

// The request's path begins with kApiRoot, and `key` is the one that its password has proved.
WebResponse answer_api(const WebRequest& request, const Identity& key, const Show& show, Backend& backend);
WebResponse api_error(int status, std::string_view reason);

}  // namespace framealign::control
