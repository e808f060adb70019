#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "platform/access/revocations.h"

// A stock SRT reader cannot hold a key. Its stream id, GRANT:NAME, shows the key's grant, and the router has told the
// key's holder a passphrase for that grant. It opens routers that have this router's key, and nothing else.
namespace framealign::media {

using Routes = std::map<std::string, std::string>;  // the camera of each destination

Result<std::string> stream_id_of(const Grant& grant, const std::string& name);
std::string srt_passphrase(const Secret& router_secret, const KeyId& reader);

bool any_selects(const std::vector<std::string>& names_or_patterns, const std::string& camera);
// How many of a camera's tracks a key may watch, counting from its picture.
size_t tracks_covered(const Identity& identity, const std::string& camera);

// Decides who may read what. Any thread may call it.
class Doorkeeper {
 public:
  struct Admission {
    Identity identity;
    KeyId key{};
    std::string name;  // of a camera or a destination
    std::string passphrase;
  };

  Doorkeeper(const Secret& router_secret, std::vector<std::string> offered_patterns);

  // Nobody is admitted until the first call, since any key might have been revoked.
  void update(RevokedKeys revoked, Routes routes);
  // Whether the caller really has that key is for SRT's handshake to find, with the passphrase.
  Result<Admission> admit(std::string_view stream_id) const;
  std::string passphrase_for(const KeyId& reader) const { return srt_passphrase(router_secret_, reader); }
  bool is_revoked(const KeyId& key) const;
  bool offers(const std::string& camera) const { return any_selects(offered_, camera); }

 private:
  Secret router_secret_;
  std::vector<std::string> offered_;
  mutable std::mutex mutex_;
  std::optional<RevokedKeys> revoked_;
  Routes routes_;
};

}  // namespace framealign::media
