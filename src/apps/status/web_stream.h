#pragma once

#include <httplib.h>
#include <openssl/types.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <string>

namespace framealign {

// One request and its answer, each bounded in time. The library's own stream reads headers without end, and restarts
// its timeout at each byte.
class WebStream final : public httplib::Stream {
 public:
  // `socket` must not block. Given `tls`, it waits for the first byte, and uses TLS if the client does.
  WebStream(int socket, SSL_CTX* tls, const std::atomic<bool>& stopping);
  WebStream(const WebStream&) = delete;
  WebStream& operator=(const WebStream&) = delete;
  ~WebStream() override;

  bool encrypted() const { return ssl_ != nullptr; }

  bool is_readable() const override;
  bool is_writable() const override;
  ssize_t read(char* into, size_t size) override;
  ssize_t write(const char* from, size_t size) override;

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  using SteadyTime = std::chrono::steady_clock::time_point;

  bool wait_for(short event, SteadyTime deadline) const;
  template <class Call>
  ssize_t through_tls(SteadyTime deadline, const Call& call);
  ssize_t receive(char* into, size_t size);

  int socket_;
  const std::atomic<bool>& stopping_;
  SteadyTime start_ = std::chrono::steady_clock::now();
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string request_;
  size_t filled_ = 0;
  size_t taken_ = 0;
};

}  // namespace framealign
