#pragma once

#include <future>
#include <optional>

#include "media/transport/rtsp_session.h"

namespace framealign::media {

// An RtspSession over TCP, through any redirections. Nothing here waits.
class RtspCall {
 public:
  RtspCall(Endpoint camera, Host& host);
  ~RtspCall();
  RtspCall(const RtspCall&) = delete;
  RtspCall& operator=(const RtspCall&) = delete;

  Result<> advance();                           // sends and reads what it can; a failure ends the call
  int handle() const { return socket_.get(); }  // readable when there is more; negative while it connects
  RtspSession& session() { return session_; }
  MachineTime heard_at() const { return heard_at_; }  // anything, or else when it began

 private:
  void connect();
  Result<> read();
  Result<> follow_redirection();
  void write();

  Endpoint camera_;
  Host& host_;
  RtspSession session_;
  std::future<Result<Descriptor>> connecting_;
  Descriptor socket_;
  std::string unsent_;
  std::vector<std::byte> buffer_;
  MachineTime heard_at_;
  int redirections_ = 0;
};

}  // namespace framealign::media
