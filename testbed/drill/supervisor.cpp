#include "testbed/drill/supervisor.h"

#include <algorithm>

namespace framealign::drill {
namespace {

constexpr Duration kTendInterval = 5ms;

Supervisor::Use add(Supervisor::Use use, const Process& process) {
  return {use.cpu_time + process.cpu_time(), std::max(use.peak_rss_bytes, process.peak_rss_bytes())};
}

}  // namespace

// One process's link to the drill.
class Supervisor::Channel : public Link::Handler {
 public:
  Channel(Supervisor& supervisor, std::unique_ptr<Link> link) : supervisor_(supervisor), link_(std::move(link)) {}

  void on_message(Message& message) override {
    if (part_) {
      supervisor_.observer_.on_message(*part_, message);
      return;
    }
    part_ = wire::decode<Arrived>(message.body).value().part;
    Slot& slot = supervisor_.slots_.at(*part_);
    slot.link = link_.get();
    flush(slot);
  }

  void on_closed(const std::string& /*reason*/) override {
    if (part_ && supervisor_.slots_.at(*part_).link == link_.get()) supervisor_.slots_.at(*part_).link = nullptr;
    supervisor_.channels_.remove_if([this](const Channel& channel) { return &channel == this; });
  }

 private:
  Supervisor& supervisor_;
  std::unique_ptr<Link> link_;
  std::optional<PartId> part_;
};

Result<std::unique_ptr<Supervisor>> Supervisor::create(RealHost& host, std::filesystem::path program,
                                                       const Workspace& workspace, Observer& observer) {
  auto supervisor = std::make_unique<Supervisor>(host, std::move(program), workspace, observer);
  auto listener =
      host.listen({workspace.short_path() / kControlSocket, 0}, [&self = *supervisor](std::unique_ptr<Link> link) {
        return &self.channels_.emplace_back(self, std::move(link));
      });
  if (!listener) return tl::unexpected(listener.error());
  supervisor->listener_ = std::move(*listener);
  return supervisor;
}

Supervisor::Supervisor(RealHost& host, std::filesystem::path program, const Workspace& workspace, Observer& observer)
    : program_(std::move(program)),
      workspace_(workspace),
      observer_(observer),
      tender_(host, kTendInterval, [this] { tend(); }) {}

// All are killed before any is waited for, so that they die side by side.
Supervisor::~Supervisor() {
  for (auto& [part, slot] : slots_) {
    if (slot.process) slot.process->kill();
  }
}

void Supervisor::start(PartId part) {
  kill(part);
  slots_[part].wanted = true;
}

void Supervisor::kill(PartId part) {
  Slot& slot = slots_[part];
  slot.wanted = false;
  slot.orders.clear();
  if (!slot.process) return;
  slot.killed = true;
  slot.process->kill();
}

void Supervisor::freeze(PartId part) {
  Slot& slot = slots_[part];
  slot.wanted = false;
  if (!slot.process) return;
  slot.frozen = true;
  slot.process->pause();
}

void Supervisor::set_paused(PartId part, bool paused) {
  Slot& slot = slots_[part];
  if (std::exchange(slot.paused, paused) == paused || !slot.process || slot.frozen) return;
  if (paused) {
    slot.process->pause();
  } else {
    slot.process->resume();
  }
}

bool Supervisor::running(PartId part) const {
  const auto found = slots_.find(part);
  if (found == slots_.end()) return false;
  const Slot& slot = found->second;
  return slot.wanted || (slot.process && !slot.killed && !slot.frozen);
}

void Supervisor::add_chore(PartId part, Chore chore) {
  std::future<Result<>>& chores = slots_[part].chores;
  chores = std::async(std::launch::async, [earlier = std::move(chores), chore = std::move(chore)]() mutable {
    return (earlier.valid() ? earlier.get() : Result<>()).and_then(chore);
  });
}

void Supervisor::add_chore_after_exit(PartId part, Chore chore) {
  slots_[part].chores_after_exit.push_back(std::move(chore));
}

std::map<PartId, Supervisor::Use> Supervisor::use() const {
  std::map<PartId, Use> uses;
  for (const auto& [part, slot] : slots_) uses[part] = slot.process ? add(slot.earlier, *slot.process) : slot.earlier;
  return uses;
}

std::map<PartId, Effort> Supervisor::efforts() const {
  std::map<PartId, Effort> efforts;
  for (const auto& [part, slot] : slots_) {
    if (!slot.process || slot.killed || slot.frozen) continue;
    if (const std::optional<Effort> effort = slot.process->effort()) efforts[part] = *effort;
  }
  return efforts;
}

void Supervisor::tend() {
  for (auto& [part, slot] : slots_) {
    if (slot.process && slot.link == nullptr && slot.process->ending()) bury(part, slot);
    if (slot.process) continue;
    for (Chore& chore : std::exchange(slot.chores_after_exit, {})) add_chore(part, std::move(chore));
    if (!slot.wanted || !chores_done(slot)) continue;
    slot.wanted = false;
    if (const Result<> launched = launch(part, slot); !launched) observer_.on_failure(launched.error());
  }
}

void Supervisor::bury(PartId part, Slot& slot) {
  if (!slot.killed) observer_.on_failure(fmt::format("{} {}", part.text(), *slot.process->ending()));
  slot.earlier = add(slot.earlier, *slot.process);
  slot.process.reset();
  slot.killed = slot.frozen = false;
}

bool Supervisor::chores_done(Slot& slot) {
  if (!slot.chores.valid()) return true;
  if (slot.chores.wait_for(0s) != std::future_status::ready) return false;
  if (const Result<> done = slot.chores.get(); !done) observer_.on_failure(done.error());
  return true;
}

Result<> Supervisor::launch(PartId part, Slot& slot) {
  const std::vector<std::byte> briefing = wire::encode(observer_.on_launch(part));
  auto memory = SharedMemory::create(briefing.size());
  if (!memory) return tl::unexpected(memory.error());
  slot.briefing = std::move(*memory);
  std::ranges::copy(briefing, slot.briefing->as_array<std::byte>().begin());
  auto process = Process::start(program_, {"framealign", "drill-part", part.text(), slot.briefing->name()},
                                workspace_.path(), observer_.network_of(part));
  if (!process) return tl::unexpected(process.error());
  slot.process = std::move(*process);
  if (slot.paused) slot.process->pause();
  return {};
}

void Supervisor::flush(Slot& slot) {
  if (slot.link == nullptr || slot.killed) return;
  for (const auto& [type, body] : std::exchange(slot.orders, {})) slot.link->send(type, body, {});
}

}  // namespace framealign::drill
