#pragma once

#include <openssl/types.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <span>
#include <string_view>

#include "base/files/descriptor.h"

namespace framealign {

// One request and its answer, each bounded in time.
class WebStream {
 public:
  // `socket` must not block. Given `tls`, it waits for the first byte, and uses TLS if the client does.
  WebStream(Descriptor socket, SSL_CTX* tls, const std::atomic<bool>& stopping);
  WebStream(const WebStream&) = delete;
  WebStream& operator=(const WebStream&) = delete;
  ~WebStream();

  bool encrypted() const { return ssl_ != nullptr; }
  bool has_spoken() const { return has_spoken_; }
  void keep_open();  // from now on, little waits in the kernel

  size_t read(std::span<char> into);  // 0 at the end, after an error, or when time is up
  bool write(std::string_view text);

 private:
  using SteadyTime = std::chrono::steady_clock::time_point;

  bool wait_for(short event, SteadyTime deadline) const;
  template <class Call>
  ssize_t through_tls(SteadyTime deadline, const Call& call);
  ssize_t write_some(std::string_view text);

  Descriptor socket_;
  const std::atomic<bool>& stopping_;
  SteadyTime start_ = std::chrono::steady_clock::now();
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  bool has_spoken_ = false;
};

}  // namespace framealign
