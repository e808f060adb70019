#pragma once

#include <functional>
#include <string>

#include "base/core/result.h"

namespace framealign {

inline bool is_in_s3(std::string_view place) { return place.starts_with("s3://"); }

struct S3Place {
  std::string bucket;
  std::string prefix;  // empty, or ending in a slash

  static Result<S3Place> parse(std::string_view url);
};

// From the environment variables and the two files that Amazon's own tools read, and from nowhere else.
struct S3Settings {
  using Environment = std::function<std::string(const char* variable)>;  // empty if it is not set

  std::string endpoint;  // empty for Amazon's
  std::string region;
  std::string key_id;
  std::string secret;
  std::string session_token;
  std::string ca_bundle;

  static Result<S3Settings> find(const Environment& environment);
  std::string url_of(const S3Place& place, const std::string& name) const;
};

}  // namespace framealign
