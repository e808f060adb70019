#include "time/clock/probe_server.h"

#include <algorithm>

#include "base/wire/bend_messages.h"
#include "base/wire/crystal_stamps.h"
#include "time/clock/outside_reference.h"

namespace framealign {
namespace {

// A follower's line is not good for long. A probe that waited longer, as in a paused node, is stamped late instead.
constexpr Duration kOldestStamp = 100ms;
constexpr Duration kUnknownBend = -1ns;  // keeps the place of a BendAnswer before a ReferenceStamp

bool is_valid(const TimeProbe& probe) {
  return probe.type == TimeMessageType::probe && probe.used >= ClusterTime{} && probe.used <= kLatestClusterTime;
}

}  // namespace

uint64_t ProbeServer::crystal() {
  if (const Duration suspended = host_.time_suspended(); suspended > suspended_ + kShortestSleep) {
    suspended_ = suspended;
    ++crystal_;
  }
  return crystal_;
}

std::optional<Duration> ProbeServer::bend_asked_for(ByteView probe, const Timebase& timebase) const {
  const auto question = wire::decode<BendQuestion>(probe.subspan(wire::encoded_size(TimeProbe{})));
  return question ? lines_.bend_since(question->since, host_.now(), timebase) : std::nullopt;
}

std::optional<TimeProbe> ProbeServer::answer(const Datagram& datagram, const std::optional<Timebase>& timebase,
                                             const timing::OutsideReference* reference) {
  TimeReply reply;
  const size_t least_size = wire::encoded_size(reply) - sizeof reply.lineage.steady_rate_jumps - sizeof reply.load;
  if (datagram.bytes.size() < least_size || !datagram.sender.may(Action::read_time)) return {};
  auto probe = wire::decode<TimeProbe>(datagram.bytes);
  if (!probe || !is_valid(*probe)) return {};

  reply.nonce = probe->nonce;
  const MachineTime now = host_.now();
  load_.note(++answered_, now);
  reply.load = static_cast<uint64_t>(load_.per_second());
  CrystalStamps stamps{crystal(), std::clamp(datagram.received, now - kOldestStamp, now), now};
  if (timebase) {
    reply.lineage = timebase->lineage;
    reply.received = timebase->at(stamps.received);
    reply.sent = timebase->at(now);
    reply.bound = timebase->bound;
    stamps.rate = timebase->rate;
    stamps.rate_bound = timebase->rate_bound;
  }
  std::vector<std::byte> bytes = wire::encode(reply);
  std::ranges::copy(wire::encode(stamps), std::back_inserter(bytes));
  const auto bend = timebase ? bend_asked_for(datagram.bytes, *timebase) : std::nullopt;
  const auto stamp = reference != nullptr ? reference->at(now) : std::nullopt;
  if (bend || stamp) wire::append(bytes, BendAnswer{bend.value_or(kUnknownBend)});
  if (stamp) wire::append(bytes, *stamp);
  // A shorter probe asks for fewer fields.
  bytes.resize(std::min(bytes.size(), datagram.bytes.size()));
  datagram.reply(bytes);
  return probe;
}

}  // namespace framealign
