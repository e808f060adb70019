#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/transport/rtsp_reader.h"

namespace framealign::media {

// Answers a camera's challenges: Digest (RFC 7616), the strongest first, or else Basic.
class RtspLogin {
 public:
  // `login` is USER:PASSWORD, as a URL has it.
  RtspLogin(std::string_view login, uint64_t random);

  // For each 401. False once there is nothing left to try.
  bool try_again(const RtspMessage& refusal);
  void note_accepted() { refusals_ = 0; }
  std::string authorization(std::string_view method, std::string_view url);  // empty before any challenge

 private:
  struct Challenge {
    std::string scheme;
    std::map<std::string, std::string> fields;

    std::string field(const std::string& name) const;
    const char* hash() const;  // as libavutil names it; null if it is unknown
    int strength() const;      // zero if it cannot be answered
  };

  static void read_challenges(std::string_view header, std::vector<Challenge>& out);
  std::string digest(const Challenge& challenge, std::string_view method, std::string_view url);

  std::string user_;
  std::string password_;
  std::string client_nonce_;
  std::optional<Challenge> challenge_;
  size_t choice_ = 0;  // among those offered
  size_t refusals_ = 0;
  uint32_t uses_ = 0;
};

}  // namespace framealign::media
