#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/wire/session.h"
#include "cluster/lane/lane_link.h"
#include "cluster/links/session.h"

namespace framealign {

// The links that a node or gateway has accepted. It checks each one's Hello, then passes its messages to a session
// until either side fails.
class Sessions {
 public:
  static constexpr Duration kCheckInterval = 250ms;
  using Open = std::function<Result<std::unique_ptr<Session>>(Link&, const Hello&)>;

  Sessions(Host& host, Open open) : host_(host), open_(std::move(open)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& at);
  void check();  // call it every kCheckInterval

  template <class Kind, class Visit>
  void for_each(const Visit& visit) const {
    for (const Accepted& accepted : accepted_) {
      if (auto* session = dynamic_cast<Kind*>(accepted.session.get())) visit(*session);
    }
  }

  size_t size() const { return accepted_.size(); }
  size_t count_peers(const std::function<bool(const Hello&)>& counts) const;  // each once, however many links it has

 private:
  struct Accepted : Link::Handler {
    explicit Accepted(Sessions& owner) : owner(owner), link(owner.host_, *this, owner.budget_) {}
    void on_message(Message& message) override;
    void on_closed(const std::string& reason) override;  // destroys it
    void end(const std::string& reason);                 // likewise
    void greet(const Message& message);                  // may destroy it
    Result<> check();
    void refuse(const std::string& reason);  // destroys it

    Sessions& owner;
    std::list<Accepted>::iterator place;
    LaneLink link;
    Hello hello;
    std::unique_ptr<Session> session;
    int silent_checks = 0;  // counted in checks, so that a pause of our own is not blamed on the peer
  };

  Host& host_;
  Open open_;
  std::shared_ptr<lane::WireBudget> budget_ = std::make_shared<lane::WireBudget>();
  std::list<Accepted> accepted_;
};

}  // namespace framealign
