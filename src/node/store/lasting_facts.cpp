#include "node/store/lasting_facts.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr uint32_t kFactsMagic = 0x54434146;  // "FACT"
constexpr uint32_t kFactsVersion = 1;
constexpr Duration kRetryInterval = 1s;

struct FactsHeader {
  uint32_t magic = kFactsMagic;
  uint32_t version = kFactsVersion;
  uint64_t hash = 0;  // of the rest
  FRAMEALIGN_FIELDS(magic, version, hash)
};

bool has_only_changed_seats(const Facts& facts, const RingOwner& owner) {
  const auto was_a_member = [&](const Member& seat) {
    return std::ranges::count(facts.members, Member{seat.name, seat.address}) > 0;
  };
  return facts.is_keyless &&
         2 * std::ranges::count_if(owner.known_by_seats, was_a_member) > std::ssize(owner.known_by_seats);
}

}  // namespace

Result<Facts> facts_in(const Bytes& file) {
  if (file.empty()) return Facts{};
  ByteView rest = file.view();
  FactsHeader header;
  Facts facts;
  if (!wire::take(rest, header) || header.magic != kFactsMagic || header.version != kFactsVersion ||
      header.hash != hash_of(rest) || !wire::take(rest, facts)) {
    return failure("the file of facts beside the ring is damaged, or from a later release");
  }
  return facts;
}

Bytes file_of_facts(ByteView encoded) {
  std::vector<std::byte> file = wire::encode(FactsHeader{.hash = hash_of(encoded)});
  file.insert(file.end(), encoded.begin(), encoded.end());
  return Bytes::adopt(std::move(file));
}

std::vector<Member> Facts::members_with_racks() const {
  std::vector<Member> located = members;
  for (size_t each = 0; each < std::min(members.size(), racks.size()); ++each) located[each].rack = racks[each];
  return located;
}

LastingFacts::LastingFacts(Host& host, Disk& disk, const RingOwner& owner)
    : host_(host), disk_(disk), retry_(host.make_timer([this] { save(); })) {
  const Result<Facts> found = disk.side_file(SideFile::facts).and_then(facts_in);
  were_damaged_ = !found;
  were_missing_ = found && disk.side_file(SideFile::facts)->empty();
  if (!found)
    host.log(Severity::warning, fmt::format("{}; this node learns them again from the others", found.error()));
  facts_ = found.value_or(Facts{});
  facts_.unused = {};
  saved_ = wire::encode(facts_);
  may_write_ = facts_.cluster == owner.cluster;
  if (!may_write_ && facts_.cluster != 0) {
    const bool went_back = std::erase(facts_.former_clusters, owner.cluster) > 0;
    facts_.former_clusters.push_back(facts_.cluster);
    if (!owner.adopts && !went_back && !has_only_changed_seats(facts_, owner)) facts_ = {};
  }
  facts_.knows_no_past |= were_missing_;
  facts_.has_lost_its_history |= were_missing_;
  // Earlier releases admitted no disks, so one that remembers the members has been one of them.
  facts_.enrolment.is_admitted |= facts_.enrolment.disk == 0 && !facts_.members.empty();
  if (const uint64_t ring_file = disk.file_identity(); ring_file != 0) {
    // A backup has forgotten who was replaced since, so it must be admitted like a blank disk.
    if (facts_.ring_file != 0 && facts_.ring_file != ring_file) {
      facts_.enrolment.disk = host.random() | 1;
      facts_.enrolment.is_admitted = false;
    }
    facts_.ring_file = ring_file;
  }
  charter_on_disk_ = charter_kept_by(facts_.enrolment, facts_.succession);
  facts_.cluster = owner.cluster;
  facts_.is_keyless = !owner.known_by_seats.empty();
}

void LastingFacts::take_over(const std::vector<uint64_t>& former_clusters) {
  facts_.former_clusters = former_clusters;
  may_write_ = true;
  save();
}

void LastingFacts::save() {
  if (!may_write_ || writing_) return;
  std::vector<std::byte> body = wire::encode(facts_);
  if (body == saved_) return;
  Bytes file = file_of_facts(body);
  writing_ = true;
  const uint64_t charter = charter_kept_by(facts_.enrolment, facts_.succession);
  auto finish = [this, body = std::move(body), charter](const Result<>& written) {
    writing_ = false;
    const bool was_failing = std::exchange(failing_, !written);
    if (written) {
      saved_ = body;
      charter_on_disk_ = charter;
      return save();
    }
    saved_.clear();  // either may be on the disk
    if (!was_failing) host_.log(Severity::warning, written.error());
    retry_->set(host_.now() + kRetryInterval);
  };
  disk_.replace_side_file(SideFile::facts, std::move(file), lifetime_.guard(std::move(finish)));
}

}  // namespace framealign
