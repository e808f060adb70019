#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/core/address.h"
#include "base/core/result.h"

namespace framealign {

// What a web server proves itself with.
struct Certificate {
  // If there is no such file, it first signs one itself, for these hosts.
  static Result<Certificate> load_or_make(const std::filesystem::path& file, const std::vector<std::string>& hosts);

  std::string describe_page(const Address& at) const;  // for the log

  std::shared_ptr<SSL_CTX> context;  // null: plain HTTP
  std::string fingerprint;           // SHA-256, in hex
};

}  // namespace framealign
