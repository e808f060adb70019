#pragma once

#include <memory>

#include "base/wire/session.h"
#include "cluster/links/session.h"

namespace framealign {

// A link that a node accepted. It checks the Hello, then passes messages to a session until either side fails.
class Connection : public Link::Handler {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  struct Owner {
    virtual ~Owner() = default;
    virtual Result<std::unique_ptr<Session>> open_session(Connection& connection, const Hello& hello) = 0;
    virtual void remove(Connection& connection) = 0;  // destroys it
  };

  Connection(Host& host, Owner& owner, uint64_t id, std::unique_ptr<Link> link);

  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;

  Result<> check();                        // an error says why it should be closed
  void refuse(const std::string& reason);  // destroys it

  uint64_t id() const { return id_; }
  Link& link() { return *link_; }
  Session* session() const { return session_.get(); }

 private:
  Result<> greet(const Message& message);

  Host& host_;
  Owner& owner_;
  uint64_t id_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<Session> session_;
  // Counted in checks, so that a pause of our own is not blamed on the peer.
  int silent_checks_ = 0;
};

}  // namespace framealign
