#include "playout/gateway/shared_pull.h"

#include "base/core/lifetime.h"
#include "cluster/links/paired_link.h"
#include "playout/complete/start_output.h"
#include "playout/gateway/timing.h"

namespace framealign {
namespace {

template <class T>
std::optional<T> decode_if(uint8_t type, ByteView body) {
  return type == static_cast<uint8_t>(T::kType) ? wire::decode<T>(body) : std::nullopt;
}

}  // namespace

// An output's link to a node. It shows each SharedCamera what concerns it, and passes on everything else unread.
class SharedPull::TappedLink final : public Link, private Link::Handler {
 public:
  TappedLink(Host& host, SharedPull& pull, const Address& to, Link::Handler& output)
      : host_(host),
        pull_(pull),
        output_(output),
        link_(std::make_unique<PairedLink>(host, static_cast<Link::Handler&>(*this))),
        hand_over_(host.make_timer([this] { hand_over(); })) {
    link_->connect(to);
  }

  void send(uint8_t type, ByteView body, Bytes payload) override {
    if (const auto fetch = decode_if<Fetch>(type, body)) {
      if (Slot* slot = slot_at(fetch->entries.slot)) return slot->camera.fetch(*slot, *fetch, host_.now());
    } else if (const auto choice = decode_if<ChooseSource>(type, body)) {
      if (Slot* slot = slot_at(choice->slot)) return slot->choose(*choice);
    } else if (auto subscribe = decode_if<Subscribe>(type, body)) {
      return open_slot(*subscribe);
    } else if (const auto unsubscribe = decode_if<Unsubscribe>(type, body)) {
      slots_.erase(unsubscribe->slot);
    } else if (const auto advance = decode_if<Advance>(type, body)) {
      credit_ = *advance;
    } else if (const auto hello = decode_if<Hello>(type, body)) {
      instance_ = hello->instance;
    }
    link_->send(type, body, std::move(payload));
  }

  size_t queued_bytes() const override { return link_->queued_bytes(); }
  LinkFacts facts() const override { return link_->facts(); }
  const Identity& peer() const override { return link_->peer(); }
  std::string peer_address() const override { return link_->peer_address(); }
  void read_promptly() override { link_->read_promptly(); }
  void read_every(Duration period) override { link_->read_every(period); }

 private:
  class Slot final : public CameraTap {
   public:
    Slot(TappedLink& link, Subscribe request)
        : camera(link.pull_.cameras_[request.camera]), link_(link), wish_{request.slot, request.source} {
      camera.add(*this);
      pushing_ = request.source = request.source && allowed_;
      wire::send(*link.link_, request);
    }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() override { camera.remove(*this); }

    void choose(const ChooseSource& wish) {
      wish_ = wish;
      allow_pushing(allowed_);
    }

    uint64_t output() const override { return link_.instance_; }
    const Advance& credit() const override { return link_.credit_; }
    MachineTime last_answer() const override { return link_.last_answer_; }
    void ask_store(const Fetch& request) override { wire::send(*link_.link_, request); }

    void allow_pushing(bool allowed) override {
      allowed_ = allowed;
      ChooseSource choice = wish_;
      choice.source = choice.source && allowed;
      if (pushing_ && std::exchange(*pushing_, choice.source) != choice.source) wire::send(*link_.link_, choice);
    }

    void give_output(const DeliveredFrame& frame) override {
      if (link_.waiting_.empty()) link_.hand_over_->set(link_.host_.now());
      link_.waiting_.emplace_back(frame).message.slot = wish_.slot;
    }

    SharedCamera& camera;

   private:
    TappedLink& link_;
    ChooseSource wish_;  // the output's
    bool allowed_ = true;
    std::optional<bool> pushing_;  // as the store was last told
  };

  void open_slot(const Subscribe& request) {
    slots_.erase(request.slot);
    slots_.try_emplace(request.slot, *this, request);
  }

  Slot* slot_at(uint32_t number) {
    const auto found = slots_.find(number);
    return found == slots_.end() ? nullptr : &found->second;
  }

  void on_message(Message& message) override {
    if (const auto delivery = decode_if<Delivery>(message.type, message.body)) {
      note(*delivery, message.payload);
    } else if (const auto notices = decode_if<Notices>(message.type, message.body)) {
      for (const auto& [number, range] : notices->gone) {
        if (Slot* slot = slot_at(number)) slot->camera.on_refused(*slot, range);
      }
    }
    output_.on_message(message);
  }

  void note(const Delivery& delivery, const Bytes& payload) {
    Slot* slot = slot_at(delivery.slot);
    if (slot == nullptr) return;
    const Entry entry{delivery.header, payload};
    if (delivery.with_payload && entry.header.well_formed() && entry.intact()) {
      const MachineTime now = host_.now();
      if (slot->camera.on_delivered(*slot, {delivery, payload}, now)) last_answer_ = now;
    } else if (!delivery.with_payload && entry.header.well_formed()) {
      slot->camera.on_left_out(*slot, delivery);
    } else {
      slot->camera.on_refused(*slot, Range::of(entry.header.position()));
    }
  }

  void on_closed(const std::string& reason) override {
    slots_.clear();
    hand_over_->cancel();
    output_.on_closed(reason);
  }

  void hand_over() {
    const auto alive = lifetime_.token();
    for (DeliveredFrame& frame : std::exchange(waiting_, {})) {
      const std::vector<std::byte> body = wire::encode(frame.message);
      Message message{static_cast<uint8_t>(Delivery::kType), body, std::move(frame.payload)};
      output_.on_message(message);
      if (alive.expired()) return;
    }
  }

  Host& host_;
  SharedPull& pull_;
  Link::Handler& output_;
  uint64_t instance_ = 0;
  Advance credit_;
  MachineTime last_answer_ = MachineTime::min();
  std::unique_ptr<PairedLink> link_;     // below the tap, since both its ends must count the same messages
  std::vector<DeliveredFrame> waiting_;  // came by another link, for this one's slots
  std::unique_ptr<Timer> hand_over_;
  std::map<uint32_t, Slot> slots_;
  Lifetime lifetime_;
};

class SharedPull::TappedHost final : public Host {
 public:
  TappedHost(Host& host, SharedPull& pull) : host_(host), pull_(pull) {}

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override {
    return std::make_unique<TappedLink>(host_, pull_, to, handler);
  }

  MachineTime now() const override { return host_.now(); }
  WallTime wall_now() const override { return host_.wall_now(); }
  Duration time_suspended() const override { return host_.time_suspended(); }
  uint64_t random() override { return host_.random(); }
  std::vector<KernelLack> kernel_lacks() override { return host_.kernel_lacks(); }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return host_.make_timer(std::move(fire)); }
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
    return host_.listen(at, std::move(accept));
  }
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override {
    return host_.open_datagrams(options, std::move(receive));
  }
  void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
  void count(std::string_view event) override { host_.count(event); }

 private:
  Host& host_;
  SharedPull& pull_;
};

SharedPull::SharedPull(Host& host)
    : host_(host),
      live_host_(std::make_unique<TappedHost>(host, *this)),
      upkeep_(host, kLongestSharedWait, [this, &host] {
        std::erase_if(cameras_, [](const auto& camera) { return camera.second.unused(); });
        for (auto& [name, camera] : cameras_) camera.maintain(host.now());
      }) {}

SharedPull::~SharedPull() = default;

Result<std::unique_ptr<Output>> SharedPull::open_output(const OutputOptions& options, std::function<void()> on_ready) {
  return start_output(options.mode == OutputMode::live ? *live_host_ : host_, options, std::move(on_ready));
}

}  // namespace framealign
