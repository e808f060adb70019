#include "media/transport/rtsp_login.h"

extern "C" {
#include <libavutil/base64.h>
#include <libavutil/hash.h>
}

#include <algorithm>
#include <array>
#include <charconv>

namespace framealign::media {
namespace {

constexpr int kBasic = 1;
constexpr size_t kMostRefusals = 4;
constexpr std::string_view kPerSession = "-sess";
// The weakest first, as a challenge and as libavutil name them.
constexpr std::array<std::pair<std::string_view, const char*>, 3> kHashes{
    {{"md5", "MD5"}, {"sha-256", "SHA256"}, {"sha-512-256", "SHA512/256"}}};

std::string unescaped(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    unsigned byte = 0;
    const char* digits = text.data() + at + 1;
    const bool is_escape =
        text[at] == '%' && at + 2 < text.size() && std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    plain += is_escape ? static_cast<char>(byte) : text[at];
    if (is_escape) at += 2;
  }
  return plain;
}

std::string in_quotes(std::string_view text) {
  std::string quoted = "\"";
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') quoted += '\\';
    quoted += letter;
  }
  return quoted + '"';
}

std::string take_until(std::string_view stops, std::string_view& rest) {
  std::string word(rest.substr(0, rest.find_first_of(stops)));
  rest.remove_prefix(word.size());
  return word;
}

std::string take_value(std::string_view& rest) {
  if (!rest.starts_with('"')) return take_until(", ", rest);
  std::string value;
  size_t at = 1;
  for (; at < rest.size() && rest[at] != '"'; ++at) {
    if (rest[at] == '\\' && at + 1 < rest.size()) ++at;
    value += rest[at];
  }
  rest.remove_prefix(std::min(at + 1, rest.size()));
  return value;
}

std::string hash_in_hex(const char* name, const std::string& text) {
  AVHashContext* context = nullptr;
  invariant(av_hash_alloc(&context, name) == 0);
  av_hash_init(context);
  av_hash_update(context, reinterpret_cast<const uint8_t*>(text.data()), text.size());
  std::array<char, 2 * AV_HASH_MAX_SIZE + 1> hex{};
  av_hash_final_hex(context, reinterpret_cast<uint8_t*>(hex.data()), hex.size());
  av_hash_freep(&context);
  return hex.data();
}

std::string in_base64(const std::string& text) {
  std::vector<char> encoded(AV_BASE64_SIZE(text.size()));
  return av_base64_encode(encoded.data(), static_cast<int>(encoded.size()),
                          reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size()));
}

}  // namespace

std::string RtspLogin::Challenge::field(const std::string& name) const {
  const auto found = fields.find(name);
  return found == fields.end() ? "" : found->second;
}

const char* RtspLogin::Challenge::hash() const {
  return strength() > kBasic ? kHashes[strength() - kBasic - 1].second : nullptr;
}

int RtspLogin::Challenge::strength() const {
  if (scheme != "digest") return scheme == "basic" ? kBasic : 0;
  std::string name = in_lower_case(field("algorithm"));
  if (name.ends_with(kPerSession)) name.resize(name.size() - kPerSession.size());
  for (int strength = kBasic; const auto& [known, hash] : kHashes) {
    ++strength;
    if (name == known || name.empty()) return strength;
  }
  return 0;
}

RtspLogin::RtspLogin(std::string_view login, uint64_t random) : client_nonce_(fmt::format("{:016x}", random)) {
  user_ = unescaped(take_until(":", login));
  password_ = unescaped(login.substr(std::min<size_t>(login.size(), 1)));
  std::erase_if(user_, [](char letter) { return letter == '\r' || letter == '\n'; });
}

// One header may hold several. A word with no value starts the next.
void RtspLogin::read_challenges(std::string_view header, std::vector<Challenge>& out) {
  const auto skip = [&](std::string_view letters) {
    header.remove_prefix(std::min(header.find_first_not_of(letters), header.size()));
  };
  for (skip(", "); !header.empty(); skip(", ")) {
    const std::string word = in_lower_case(take_until("=, ", header));
    skip(" ");
    if (!header.starts_with('=')) {
      out.push_back({.scheme = word});
      continue;
    }
    skip("= ");
    const std::string value = take_value(header);
    if (!out.empty()) out.back().fields[word] = value;
  }
}

bool RtspLogin::try_again(const RtspMessage& refusal) {
  std::vector<Challenge> offered;
  for (const auto& [name, header] : refusal.headers) {
    if (name == "www-authenticate") read_challenges(header, offered);
  }
  std::ranges::stable_sort(offered, std::greater(), &Challenge::strength);
  // Basic would give the password away to a camera that has no need of it.
  const int least = !offered.empty() && offered.front().strength() > kBasic ? kBasic + 1 : kBasic;
  std::erase_if(offered, [&](const Challenge& challenge) { return challenge.strength() < least; });
  // The first refusal may only renew a nonce. Some cameras offer a hash that their accounts are not set up for.
  const bool is_stale = choice_ < offered.size() && in_lower_case(offered[choice_].field("stale")) == "true";
  if (++refusals_ > 1 && !is_stale) ++choice_;
  if (user_.empty() || choice_ >= offered.size() || refusals_ > kMostRefusals) return false;
  challenge_ = offered[choice_];
  uses_ = 0;
  return true;
}

std::string RtspLogin::authorization(std::string_view method, std::string_view url) {
  if (!challenge_) return "";
  return challenge_->strength() == kBasic ? "Basic " + in_base64(user_ + ':' + password_)
                                          : digest(*challenge_, method, url);
}

std::string RtspLogin::digest(const Challenge& challenge, std::string_view method, std::string_view url) {
  const auto hash = [&](const std::string& text) { return hash_in_hex(challenge.hash(), text); };
  const std::string nonce = challenge.field("nonce");
  const std::string algorithm = challenge.field("algorithm");
  std::string secret = hash(fmt::format("{}:{}:{}", user_, challenge.field("realm"), password_));
  if (in_lower_case(algorithm).ends_with(kPerSession))
    secret = hash(fmt::format("{}:{}:{}", secret, nonce, client_nonce_));
  const bool counts_uses = !challenge.field("qop").empty();
  const std::string uses = fmt::format("{:08x}", ++uses_);
  const std::string salt = counts_uses ? fmt::format("{}:{}:{}:auth", nonce, uses, client_nonce_) : nonce;
  std::string header =
      fmt::format(R"(Digest username={}, realm={}, nonce={}, uri={}, response="{}")", in_quotes(user_),
                  in_quotes(challenge.field("realm")), in_quotes(nonce), in_quotes(url),
                  hash(fmt::format("{}:{}:{}", secret, salt, hash(fmt::format("{}:{}", method, url)))));
  // The standard has no quotes here, but cameras that use them may demand them.
  if (!algorithm.empty())
    header += ", algorithm=" + (challenge.strength() == kBasic + 1 ? in_quotes(algorithm) : algorithm);
  if (challenge.fields.contains("opaque")) header += ", opaque=" + in_quotes(challenge.field("opaque"));
  if (counts_uses) header += fmt::format(R"(, qop="auth", nc={}, cnonce="{}")", uses, client_nonce_);
  return header;
}

}  // namespace framealign::media
