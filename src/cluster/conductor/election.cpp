#include "cluster/conductor/election.h"

#include <algorithm>

namespace framealign::conductor {
namespace {

constexpr Duration kLongestCandidacy = kLease + kLease / 2;
constexpr Duration kLongestRest = 300ms;
// No frame needs a conductor, so a seat waits this long for peers that know the time better than it does.
constexpr Duration kPatience = 5s;

// A candidate must hold the newest view, or it would drop members and published beats.
bool is_current(const Status& caller, const Status& own) {
  return caller.edition >= (caller.office == Office::leading ? own.edition.first_of_epoch() : own.edition);
}

}  // namespace

Election::Election(Host& host, Peers& peers, std::string own_name, const std::vector<Member>& seats,
                   const Succession& remembered, Admissions admissions, Enrolment enrolment)
    : host_(host),
      peers_(peers),
      own_name_(std::move(own_name)),
      seats_(seats, remembered),
      admissions_(std::move(admissions)),
      franchise_(host, peers, seats_, own_name_, std::move(enrolment)),
      own_seat_(seats_.seat_of(own_name_)),
      vote_(host.now()) {}

void Election::follow(const View& view) { admissions_.follow(view, host_.now()); }

void Election::take_office() {
  office_ = Office::leading;
  seating_.emplace(host_, peers_, seats_, franchise_);
}

bool Election::revise_charter(View& next, ClusterTime now, bool leads_by_order) {
  invariant(office_ == Office::leading && seating_);
  seating_->revise(next, leads_by_order);
  find_own_seat();
  for (Member& member : next.members) member.has_seat = seats_.seat_of(member.name).has_value();
  return franchise_.revise(next.members, seating_->plan(), now, leads_by_order);
}

// With the charter on its disk, it would do the same again after a restart, before it could vote.
void Election::pass_seat_if_asked() {
  for (const SeatMove& move : franchise_.charter().plan.moves) {
    if (move.from == own_name_ && own_seat_ == move.to.seat && franchise_.has_kept_charter())
      seats_.learn({&move.to, 1});
  }
  find_own_seat();
}

// An heir waits out a lease, like a restarted node, since the seat's last holder may have voted as it left.
void Election::find_own_seat() {
  const auto seat = seats_.seat_of(own_name_);
  if (std::exchange(own_seat_, seat) == seat || !seat) return;
  vote_ = Vote(host_.now());
  host_.count("conductor_seat_inherited");
  host_.log(Severity::info, "this node now holds a seat");
}

std::optional<size_t> Election::voting_seat_of(const Status& status) const {
  const bool counts =
      status.may_vote && status.seats_hash == seats_.hash() && admissions_.admits(status) && franchise_.counts(status);
  return counts ? seats_.seat_of(status.name) : std::nullopt;
}

std::vector<std::string> Election::voters(const Status& own) const {
  std::vector<std::string> names;
  if (voting_seat_of(own)) names.push_back(own_name_);
  for (const std::string& seat : seats_.holders()) {
    if (const Peer* peer = peers_.find_live(seat); peer != nullptr && voting_seat_of(peer->status))
      names.push_back(seat);
  }
  return names;
}

bool Election::could_win(const Status& own) const {
  const auto backers = std::ranges::count_if(voters(own), [&](const std::string& name) {
    return name == own_name_ || peers_.find(name)->status.charter <= own.charter;
  });
  return franchise_.may_back(own.charter) && static_cast<size_t>(backers) > seats_.count() / 2;
}

bool Election::may_be_a_second_majority(const Status& own) const {
  const std::vector<std::string> names = voters(own);
  const auto up_to_date = std::ranges::count_if(names, [&](const std::string& name) {
    return !(name == own_name_ ? own : peers_.find(name)->status).has_known_no_conductor;
  });
  return names.size() < seats_.count() && static_cast<size_t>(up_to_date) <= seats_.count() / 2;
}

const Peer* Election::live_leader() const {
  for (const Peer& peer : peers_.live()) {
    if (peer.status.office == Office::leading) return &peer;
  }
  return nullptr;
}

bool Election::has_successor(bool with_clear_link) const {
  return std::ranges::any_of(peers_.live(), [&](const Peer& peer) {
    return voting_seat_of(peer.status) && peer.status.fitness > Fitness::departing &&
           (peer.status.has_clear_link || !with_clear_link);
  });
}

bool Election::is_best_seat(const Status& own) const {
  return std::ranges::none_of(peers_.live(), [&](const Peer& peer) {
    const Status& rival = peer.status;
    return voting_seat_of(rival) &&
           std::tie(rival.fitness, rival.time_grade, own.name) > std::tie(own.fitness, own.time_grade, rival.name);
  });
}

bool Election::should_stand(const Status& own) {
  if (own.fitness == Fitness::unfit || live_leader() != nullptr || !is_best_seat(own)) {
    waiting_for_time_since_.reset();
    return false;
  }
  const auto knows_more = [&](const Peer& peer) { return peer.status.time_grade > own.time_grade + 2; };
  const auto may_know_more = [&](const Peer& peer) {
    return knows_more(peer) || (!own.has_time() && !peer.status.disk_read);
  };
  if (own.time_grade >= kGoodTimeGrade || std::ranges::none_of(peers_.live(), may_know_more)) return true;
  // The queue that keeps the time from this seat would keep its new era from every clock, which can still coast.
  const bool cannot_learn = !own.has_time() && !own.has_clear_link && std::ranges::any_of(peers_.live(), knows_more);
  if (!waiting_for_time_since_ || cannot_learn) waiting_for_time_since_ = host_.now();
  return host_.now() - *waiting_for_time_since_ >= kPatience;
}

void Election::campaign(const Status& own) {
  const MachineTime now = host_.now();
  const Peer* leader = live_leader();
  franchise_.look_for_admission();
  pass_seat_if_asked();
  if (leader != nullptr ? own.edition >= leader->status.edition.first_of_epoch() : won()) admissions_.confirm(now);
  if (office_ == Office::standing && now - claim_->started() > kLongestCandidacy) {
    host_.count("conductor_candidacy_failed");
    give_up();
    rest_until_ = now + Duration(host_.random() % kLongestRest.count());
  } else if (office_ == Office::standing && !should_stand(own)) {
    give_up();
  } else if (office_ == Office::none && should_stand(own) && now >= rest_until_) {
    office_ = Office::standing;
    claim_.emplace(seats_.count(), peers_.stamp().time);
  }
  if (claim_ && voting_seat_of(own)) {
    const MachineTime asked = peers_.stamp().time;
    if (vote_.grant(peers_.instance(), host_.now())) count(*own_seat_, asked);
  }
}

bool Election::hear(const Peers::Heard& heard, const Status& own) {
  const Beacon& beacon = heard.beacon;
  if (!heard.believed) return false;
  if (seats_.join_succession_of(beacon.status, franchise_.charter())) {
    own_seat_ = seats_.seat_of(own_name_);
    if (claim_) claim_.emplace(seats_.count(), peers_.stamp().time);  // it has counted votes by the old numbers
  }
  if (beacon.status.seats_hash == seats_.hash()) seats_.learn(beacon.status.heirs);
  find_own_seat();
  if (heard.newest && beacon.status.office == Office::none) vote_.release(beacon.stamp.instance);
  if (beacon.type == BeaconType::answer) {
    if (const auto seat = voting_seat_of(beacon.status); seat && beacon.granted && claim_)
      count(*seat, beacon.echo.time);
    return false;
  }
  return beacon.status.office != Office::none && beacon.status.seats_hash == seats_.hash() &&
         admissions_.admits(beacon.status) && voting_seat_of(own) && is_current(beacon.status, own) &&
         franchise_.may_back(beacon.status.charter) && vote_.grant(beacon.stamp.instance, host_.now());
}

void Election::count(size_t seat, MachineTime asked) {
  claim_->count(seat, asked);
  if (claim_->holds(host_.now())) promoted_ = false;
}

void Election::promote() {
  office_ = Office::standing;
  claim_.emplace(seats_.count(), peers_.stamp().time);
  promoted_ = true;
}

void Election::give_up() {
  office_ = Office::none;
  claim_.reset();
  promoted_ = false;
  vote_.release(peers_.instance());
}

}  // namespace framealign::conductor
