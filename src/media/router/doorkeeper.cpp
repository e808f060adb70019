#include "media/router/doorkeeper.h"

extern "C" {
#include <libavutil/base64.h>
}

#include <algorithm>
#include <utility>

#include "base/core/name_pattern.h"
#include "media/common/codec.h"
#include "platform/access/crypto.h"

namespace framealign::media {
namespace {

constexpr size_t kLongestStreamId = 512;  // SRT's own limit
constexpr size_t kPassphraseBytes = 16;

// Base64, in the alphabet that URLs leave alone.
std::string encode_grant(const Grant& grant) {
  const std::vector<std::byte> bytes = grant.encode();
  std::string text(AV_BASE64_SIZE(bytes.size()), '\0');
  av_base64_encode(text.data(), static_cast<int>(text.size()), reinterpret_cast<const uint8_t*>(bytes.data()),
                   static_cast<int>(bytes.size()));
  text.erase(text.find_first_of(std::string_view("=\0", 2)));
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

std::optional<Grant> decode_grant(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  std::vector<std::byte> bytes(text.size() + 1);
  const int size =
      av_base64_decode(reinterpret_cast<uint8_t*>(bytes.data()), text.c_str(), static_cast<int>(bytes.size()));
  return size > 0 ? Grant::decode(ByteView(bytes).first(static_cast<size_t>(size))) : std::nullopt;
}

}  // namespace

Result<std::string> stream_id_of(const Grant& grant, const std::string& name) {
  std::string id = encode_grant(grant) + ':' + name;
  if (id.size() <= kLongestStreamId) return id;
  return failure("the key \"{}\" lists too many cameras for an SRT stream id; issue one with wildcards",
                 grant.identity.key_name);
}

std::string srt_passphrase(const Secret& router_secret, const KeyId& reader) {
  const Digest digest = hmac_sha256(router_secret, {bytes_of("framealign srt"), reader});
  return to_hex(ByteView(digest).first(kPassphraseBytes));
}

bool any_selects(const std::vector<std::string>& names_or_patterns, const std::string& camera) {
  return std::ranges::any_of(names_or_patterns, [&](const std::string& each) { return selects(each, camera); });
}

size_t tracks_covered(const Identity& identity, const std::string& camera) {
  size_t tracks = 0;
  while (tracks < kMaxTracks && identity.may(Action::watch, track_name(camera, tracks))) ++tracks;
  return tracks;
}

Doorkeeper::Doorkeeper(const Secret& router_secret, std::vector<std::string> offered_patterns)
    : router_secret_(router_secret), offered_(std::move(offered_patterns)) {}

void Doorkeeper::update(RevokedKeys revoked, Routes routes) {
  const std::scoped_lock lock(mutex_);
  revoked_ = std::move(revoked);
  routes_ = std::move(routes);
}

Result<Doorkeeper::Admission> Doorkeeper::admit(std::string_view stream_id) const {
  const size_t colon = stream_id.find(':');
  const std::optional<Grant> grant =
      colon == std::string_view::npos ? std::nullopt : decode_grant(std::string(stream_id.substr(0, colon)));
  const std::string name(stream_id.substr(colon + 1));
  if (!grant || !check_name(name)) return failure("its stream id is not from `framealign srt-url`");
  const Identity& identity = grant->identity;
  const KeyId key = grant->id();

  const std::scoped_lock lock(mutex_);
  if (!revoked_) return failure("the cluster has not answered yet");
  if (revoked_->contains(key)) return failure("the key \"{}\" is revoked", identity.key_name);
  const auto route = routes_.find(name);
  const std::string& camera = route == routes_.end() ? name : route->second;
  if (!offers(camera)) return failure("{} is not among this router's cameras and destinations", camera);
  if (identity.least_delay > 0ns) return failure("{}", identity.why_it_may_not_watch());
  if (!identity.may(Action::watch, camera))
    return failure("the key \"{}\" may not watch {}", identity.key_name, camera);
  return Admission{identity, key, name, passphrase_for(key)};
}

bool Doorkeeper::is_revoked(const KeyId& key) const {
  const std::scoped_lock lock(mutex_);
  return revoked_ && revoked_->contains(key);
}

}  // namespace framealign::media
