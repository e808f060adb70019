#pragma once

#include <map>
#include <memory>

#include "base/wire/trunk_messages.h"
#include "node/server/pipe.h"

namespace framealign {

// The links on one side of a trunk. Each is a pipe, whose far end is held here.
class Channels {
 public:
  struct Carrier {
    virtual ~Carrier() = default;
    virtual void carry(Carried message, Bytes payload) = 0;
    virtual void carry(const ChannelClosed& message) = 0;
  };

  explicit Channels(Carrier& carrier) : carrier_(carrier) {}

  void open(uint64_t channel, std::unique_ptr<PipeEnd> end) {
    open_.try_emplace(channel, *this, channel, std::move(end));
  }
  void close(uint64_t channel) { open_.erase(channel); }
  void close_all() { open_.clear(); }
  bool empty() const { return open_.empty(); }

  void deliver(const Carried& message, Bytes payload) {
    const auto found = open_.find(message.channel);
    if (found != open_.end()) found->second.end->send(message.type, bytes_of(message.body), std::move(payload));
  }

 private:
  struct Channel : Link::Handler {
    Channel(Channels& owner, uint64_t number, std::unique_ptr<PipeEnd> pipe_end)
        : owner(owner), number(number), end(std::move(pipe_end)) {
      end->deliver_to(*this);
    }
    void on_message(Message& message) override {
      owner.carrier_.carry({number, message.type, 0, std::string(text_of(message.body))}, std::move(message.payload));
    }
    void on_closed(const std::string& /*reason*/) override {
      owner.carrier_.carry(ChannelClosed{number});
      owner.close(number);
    }

    Channels& owner;
    uint64_t number;
    std::unique_ptr<PipeEnd> end;
  };

  Carrier& carrier_;
  std::map<uint64_t, Channel> open_;
};

}  // namespace framealign
