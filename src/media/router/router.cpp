#include "media/router/router.h"

#include <algorithm>
#include <atomic>
#include <tuple>
#include <utility>

#include "media/out/ts/serve.h"
#include "media/router/channel.h"
#include "media/router/cut_log.h"
#include "media/router/name_budget.h"
#include "media/router/pair_book.h"
#include "media/router/replay_mixer.h"
#include "media/router/route_desk.h"
#include "media/router/route_file.h"
#include "media/router/splicer.h"
#include "playout/ledger/ledger_reader.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kUpkeepInterval = 50ms;
// A keyframe that falls due this soon after a route is missed. If one is late all the same, the old camera plays on.
constexpr Duration kRouteJoinTime = 10ms;
constexpr Duration kPicturesShowWithin = 3s;
constexpr Duration kKeyframeShowsWithin = 15s;
static_assert(kKeyframeShowsWithin < kRouteWithin);
constexpr Duration kRefusalInterval = 1s;  // in the log
constexpr size_t kMaxReaders = 1024;
constexpr size_t kMaxReadersPerKey = kMaxReaders / 2;

// What readers can ask for: a destination, or a camera while somebody reads it.
struct Stream {
  struct Request {
    std::string camera;
    MachineTime since;
    RouteDesk::Answer answer;
  };

  using Audience = std::tuple<size_t, Role, std::vector<std::string>>;  // how many tracks, and what its keys cover

  Splicer splicer;
  std::string first_camera;  // of a destination, as the options last named it
  std::string pictured;      // the camera of its last picture
  std::multimap<Audience, Channel> channels;
  bool awaits_first_camera = false;  // a reload has named it, and no route has been made since
  std::optional<Request> request;
  Group inbox;                         // its cameras' part of the present group
  std::unique_ptr<ReplayMixer> mixer;  // this and the rest are of a destination
  uint32_t revision = 0;
  MachineTime last_live_picture{};
  bool has_joined = false;              // this and the next are for a pair
  bool has_a_new_first_camera = false;  // that the pair may not have heard of

  bool is_destination() const { return !first_camera.empty(); }
};

using Takers = std::map<std::string, std::vector<Stream*>>;  // of each track that is pulled

class Router {
 public:
  Router(const Selection& selection, const RouterOptions& options, const Secret& secret, Duration output_delay,
         Feed& feed, RealHost& host)
      : selection_(selection),
        options_(options),
        output_delay_(output_delay),
        feed_(feed),
        host_(host),
        doorkeeper_(secret, selection.cameras),
        saved_(options.routes_file, host),
        desk_(host, std::bind_front(&Router::route, this), std::bind_front(&Router::obey, this), doorkeeper_),
        upkeep_(host, kUpkeepInterval, [this] { keep_up(); }) {
    if (!options.pair.empty()) pair_.emplace(host, options.pair, selection.output.name, [this] { follow_pair(); });
  }

  Result<> open() {
    return SrtPort::open(options_.at, std::bind_front(&Router::passphrase_for, this))
        .map([this](std::unique_ptr<SrtPort>&& port) { port_ = std::move(port); })
        .and_then([this] { return desk_.listen(options_.at.address); })
        .and_then([this] { return saved_.open(); })
        .map([this] { set_destinations(options_.destinations); });
  }

  void take(const Group& group) {
    for (const Frame& frame : group.to_decode) {
      for (Stream* stream : takers_of(*frame.camera)) stream->inbox.to_decode.push_back(frame);
    }
    for (const Gap& gap : group.gaps) {
      for (Stream* stream : takers_of(*gap.camera)) stream->inbox.gaps.push_back(gap);
    }
    group_sent_at_ = SrtSocket::now();
    for (auto& [name, stream] : streams_) {
      stream.inbox.instant = group.instant;
      play(name, stream);
    }
    group_sent_at_.reset();
  }

 private:
  const std::vector<Stream*>& takers_of(const Camera& track) const {
    static const std::vector<Stream*> nobody;
    const auto found = takers_.find(track.name);
    return found == takers_.end() ? nobody : found->second;
  }

  void send(Stream& stream, const std::string& camera, const Group& frames) {
    const int64_t sent_at = group_sent_at_ ? *group_sent_at_ : SrtSocket::now();
    for (auto& [audience, channel] : stream.channels) channel.take(camera, frames, feed_.output().view(), sent_at);
  }

  std::optional<ClusterTime> air_time() const {
    const std::optional<ClockReading> now = feed_.output().now();
    return now ? std::optional(now->estimate - output_delay_) : std::nullopt;
  }

  std::unique_ptr<ReplayMixer> make_mixer(const std::string& name, Stream& stream) {
    const OutputOptions& output = selection_.output;
    const LedgerOptions ledger{output.name, output.nodes, true, output.clock};
    ReplayMixer::Surroundings surroundings{
        .start_deck = [this, ledger] { return start_deck(host_, selection_.host, ledger); },
        .air_time = [this] { return air_time(); },
        .view = [this]() -> const View& { return feed_.output().view(); },
        .has_readers = [&stream] { return !stream.channels.empty(); },
        .emit = std::bind_front(&Router::send, this, std::ref(stream))};
    if (pair_) surroundings.tell_partner = [this, name](const Stance& stance) { pair_.value().tell(name, stance); };
    return std::make_unique<ReplayMixer>(host_, std::move(surroundings));
  }

  void play(const std::string& name, Stream& stream) {
    const std::string before = stream.splicer.on_air();
    const bool was_blank = !stream.splicer.has_shown_a_picture();
    const auto emit = [&](const std::string& camera, const Group& frames) {
      if (stream.is_destination()) note_picture(name, stream, camera, frames);
      for (auto& [audience, channel] : stream.channels) {
        if (was_blank && camera != before) channel.start_now();
      }
      stream.mixer ? stream.mixer->take_live(camera, frames) : send(stream, camera, frames);
    };
    std::vector<EntryHeader> coming;
    if (!stream.splicer.settled()) coming = feed_.output().frames_in_hand(stream.splicer.wanted());
    const bool may_have_readers = !stream.channels.empty() || pair_;  // so that both routers cut alike
    const Result<> taken = stream.splicer.take(stream.inbox, may_have_readers, emit, coming);
    stream.inbox.to_decode.clear();
    stream.inbox.gaps.clear();
    if (!taken) {
      host_.log(Severity::warning, fmt::format("{} stays on {}: {}", name, stream.splicer.on_air(), taken.error()));
      if (!stream.request) stream.awaits_first_camera = false;
      give_up_route(name, stream, taken.error());
    }
    if (stream.splicer.on_air() == before) return;
    host_.log(Severity::info, fmt::format("{} shows {}", name, stream.splicer.on_air()));
    save_route(name, stream);
    tell_doorkeeper();
  }

  void note_picture(const std::string& name, Stream& stream, const std::string& camera, const Group& frames) {
    const bool is_replay = stream.mixer && stream.mixer->state().mode != ChannelState::Mode::live;
    const std::string shown = is_replay ? "" : camera;
    for (const Frame& frame : frames.to_decode) {
      if (frame.camera->name != camera) continue;
      stream.last_live_picture = host_.now();
      if (std::exchange(stream.pictured, shown) == shown) continue;
      cuts_.note(name,
                 {time_of_day(feed_.output().view(), frame.header.tick, frame.header.era).value_or(WallTime{}), shown});
    }
  }

  void keep_up() {
    if (const auto changed = options_.changed_destinations ? options_.changed_destinations() : std::nullopt)
      set_destinations(*changed);
    if (pair_) pair_->maintain(feed_.output().view());
    follow_pair();
    tell_doorkeeper();
    desk_.dismiss_callers();
    std::vector<SrtReader> readers = std::exchange(waiting_readers_, {});
    std::erase_if(readers, [](SrtReader& reader) { return !reader.socket().connected(); });
    std::ranges::move(port_->accept(), std::back_inserter(readers));
    for (SrtReader& reader : readers) {
      if (const Result<> seated = seat(std::move(reader)); !seated) log_refusal(seated.error());
    }
    for (auto& [name, stream] : streams_) {
      for (auto& [audience, channel] : stream.channels) channel.dismiss_readers(doorkeeper_);
      std::erase_if(stream.channels, [](const auto& entry) { return entry.second.readers() == 0; });
      refuse_if_overdue(name, stream);
    }
    std::erase_if(streams_,
                  [](const auto& entry) { return !entry.second.is_destination() && entry.second.channels.empty(); });
    subscribe();
  }

  void follow_pair() {
    if (!pair_ || !pair_->has_read_all() || !air_time()) return;
    for (auto& [name, stream] : streams_) {
      if (!stream.is_destination()) continue;
      if (const std::optional<SharedRoute> route = pair_->take_route(name)) follow_shared_route(name, stream, *route);
      const std::optional<SharedRoute> shared = pair_->route_of(name);
      if (std::exchange(stream.has_a_new_first_camera, false) && shared &&
          shared->first_camera != stream.first_camera) {
        follow_options(name, stream);
      } else if (!shared) {
        point_at(name, stream, stream.splicer.wanted());
      }
      pair_->take_stance(name, std::bind_front(&ReplayMixer::adopt, stream.mixer.get()));
      stream.has_joined |= stream.mixer->is_in_step();
    }
    subscribe();
  }

  void follow_shared_route(const std::string& name, Stream& stream, const SharedRoute& route) {
    if (!doorkeeper_.offers(route.camera))
      return host_.log(Severity::error, fmt::format("the pair has {} on {}, which is not among this router's cameras",
                                                    name, route.camera));
    if (stream.request && stream.request->camera != route.camera)
      refuse(stream, fmt::format("a later route, to {}, has taken its place", route.camera));
    stream.awaits_first_camera = false;
    if (!stream.has_joined && stream.splicer.on_air() != route.camera) stream.splicer = Splicer(route.camera);
    // A cluster that has begun afresh may have an earlier time.
    stream.splicer.point_at(route.camera, std::min(route.from, air_time().value_or(route.from) + kPicturesShowWithin));
    if (stream.splicer.settled()) save_route(name, stream);
  }

  void point_at(const std::string& name, Stream& stream, const std::string& camera) {
    const ClusterTime from = pair_ ? air_time().value_or(ClusterTime{}) + kTimeToTell : ClusterTime{};
    stream.splicer.point_at(camera, from);
    if (pair_) pair_->tell(name, SharedRoute{camera, stream.first_camera, from});
  }

  Result<> check_ready() const {
    if (!knows_revocations()) return failure("the router has not heard from the cluster");
    const auto is_joining = [](const auto& entry) { return entry.second.is_destination() && !entry.second.has_joined; };
    if (!pair_) return {};
    return pair_->check_ready().and_then([&] {
      return std::ranges::any_of(streams_, is_joining) ? failure("the router is joining its pair") : Result<>();
    });
  }

  void when_told(const std::string& name, const PairBook::Done& done) {
    pair_ ? pair_->when_told(name, done) : done({});
  }

  // A node tells of revocations before anything else.
  bool knows_revocations() const { return feed_.output().view().era != 0; }

  void tell_doorkeeper() {
    if (knows_revocations()) doorkeeper_.update(host_.revoked_keys(), routes());
  }

  Routes routes() const {
    Routes routes;
    for (const auto& [name, stream] : streams_) {
      if (stream.is_destination()) routes.emplace(name, stream.splicer.on_air());
    }
    return routes;
  }

  void set_destinations(const Routes& destinations) {
    for (auto& [name, stream] : streams_) {
      if (!destinations.contains(name)) refuse(stream, name + " is no longer a destination");
    }
    std::erase_if(streams_, [&](const auto& entry) {
      return entry.second.is_destination() != destinations.contains(entry.first);
    });
    for (const auto& [name, first_camera] : destinations) {
      const std::string saved = saved_.camera_of(name, first_camera);
      const Splicer splicer(doorkeeper_.offers(saved) ? saved : first_camera);
      names_.allow(first_camera);
      names_.allow(splicer.on_air());
      const auto [entry, is_new] = streams_.try_emplace(name, Stream{splicer, first_camera});
      Stream& stream = entry->second;
      if (is_new) {
        stream.mixer = make_mixer(name, stream);
        stream.has_a_new_first_camera = saved_.has_another_first_camera(name, first_camera);
        if (pair_) pair_->read_again(name);
        stream.revision = static_cast<uint32_t>(host_.random());
      }
      if (std::exchange(stream.first_camera, first_camera) != first_camera) {
        stream.has_a_new_first_camera = true;  // a pair's other router may have had this reload, and a route since
        if (!pair_) follow_options(name, stream);
      }
      // So that a route which the options have overruled cannot come back with their old camera.
      if (is_new) save_route(name, stream);
    }
    subscribe();
  }

  // Unlike a route, it waits as long as it takes: the same reload may only just be starting that camera.
  void follow_options(const std::string& name, Stream& stream) {
    refuse(stream, "a reload has pointed it at " + stream.first_camera);
    point_at(name, stream, stream.first_camera);
    stream.awaits_first_camera = true;
    if (stream.splicer.settled()) return save_route(name, stream);
    host_.log(Severity::info, fmt::format("{} goes to {} at its next keyframe", name, stream.first_camera));
  }

  const std::vector<std::string>& saved_cameras() {
    static const std::vector<std::string> none;
    if (!ledger_ && names_.is_spent()) {
      ledger_ = LedgerReader::open(host_, {selection_.output.name, selection_.output.nodes}, [] {}).value_or(nullptr);
      if (ledger_) ledger_->list({});
    }
    return ledger_ ? ledger_->listing().known_cameras : none;
  }

  // Each camera is pulled once, and only while a stream needs it.
  void subscribe() {
    std::map<Stream*, std::set<std::string>> needs;
    for (auto& [name, stream] : streams_) {
      std::erase_if(needs[&stream] = stream.splicer.cameras(),
                    [this](const std::string& camera) { return !names_.admits(camera, saved_cameras()); });
    }
    if (needs == std::exchange(needs_, needs)) return;
    const bool routing = std::ranges::any_of(streams_, [this](const auto& entry) {
      return entry.second.request.has_value() || (pair_ && !entry.second.splicer.settled());
    });
    feed_.output().set_join_time(routing ? kRouteJoinTime : selection_.output.join_time);
    const Takers before = std::exchange(takers_, {});
    for (const auto& [stream, cameras] : needs) {
      for (const std::string& camera : cameras) take(stream, camera, before);
    }
    for (const auto& [name, takers] : before) {
      if (!takers_.contains(name)) feed_.output().drop_camera(name);
    }
  }

  void take(Stream* stream, const std::string& camera, const Takers& before) {
    // Where a link is too small, the last added go first, and a camera's sound outlasts its picture.
    for (size_t track = selection_.with_sound ? kMaxTracks : 1; track-- > 0;) {
      const std::string name = track_name(camera, track);
      std::vector<Stream*>& takers = takers_[name];
      if (takers.empty() && !before.contains(name) && check_name(name)) pull(name, camera);
      if (takers.empty() || takers.back() != stream) takers.push_back(stream);
    }
  }

  void pull(const std::string& track, const std::string& camera) {
    const auto& importance = selection_.output.importance;
    const Result<> added = feed_.output().add_camera(track).and_then(
        [&] { return feed_.output().set_importance(track, importance.contains(camera) ? importance.at(camera) : 0); });
    if (!added) host_.log(Severity::error, fmt::format("cannot pull {}: {}", track, added.error()));
  }

  std::optional<std::string> passphrase_for(std::string_view stream_id) {
    const Result<Doorkeeper::Admission> admission = doorkeeper_.admit(stream_id);
    if (admission) return admission->passphrase;
    log_refusal(admission.error());
    return std::nullopt;
  }

  // From any thread.
  void log_refusal(const std::string& reason) {
    const Duration now = raw_now();
    if (now < next_refusal_logged_.load()) return;
    next_refusal_logged_ = now + kRefusalInterval;
    host_.post([this, reason] { host_.log(Severity::warning, "a reader is refused: " + reason); });
  }

  Result<> seat(SrtReader reader) {
    const Result<Doorkeeper::Admission> admission = doorkeeper_.admit(reader.socket().stream_id());
    if (!admission) return tl::unexpected(admission.error());
    if (!reader.socket().encrypted()) return failure("it has not shown its key's passphrase");
    if (auto room = check_room(admission->key); !room) return room;
    const std::string& name = admission->name;
    Stream& stream = streams_.try_emplace(name, Stream{Splicer(name)}).first->second;
    if (pair_ && stream.is_destination() && !stream.has_joined) {
      waiting_readers_.push_back(std::move(reader));
      return {};
    }
    const Identity& identity = admission->identity;
    const size_t tracks = tracks_covered(identity, stream.splicer.on_air());
    const Stream::Audience audience{tracks, identity.role, identity.cameras};
    auto channel = std::ranges::find_if(
        stream.channels, [&](const auto& entry) { return entry.first == audience && !entry.second.is_outdated(); });
    if (channel == stream.channels.end()) {
      channel = stream.channels.emplace(std::piecewise_construct, std::tuple(audience),
                                        std::forward_as_tuple(name, identity, tracks, timeline_, host_));
    }
    channel->second.add(std::move(reader), *admission);
    return {};
  }

  Result<> check_room(const KeyId& key) const {
    size_t all = waiting_readers_.size();
    size_t with_key = 0;
    for (const auto& [name, stream] : streams_) {
      for (const auto& [audience, channel] : stream.channels) {
        all += channel.readers();
        with_key += channel.readers_with(key);
      }
    }
    if (all < kMaxReaders && with_key < kMaxReadersPerKey) return {};
    return failure("a router takes {} readers, and {} with one key", kMaxReaders, kMaxReadersPerKey);
  }

  static bool may_list(const Identity& caller, const std::string& destination, const std::string& camera) {
    return caller.may(Action::view_status) || may_control(caller, destination) || may_control(caller, camera);
  }

  OrRefusal<> check_route(const Identity& caller, const std::string& destination,
                          const std::vector<std::string>& cameras) const {
    using enum Refusal::Kind;
    std::vector<std::string> names = cameras;
    names.insert(names.begin(), destination);
    for (const std::string& name : names) {
      if (auto valid = check_name(name); !valid) return refusal(invalid, "{}", valid.error());
      if (!may_control(caller, name))
        return refusal(forbidden, "the key \"{}\" does not cover {}", caller.key_name, name);
    }
    if (!routes().contains(destination))
      return refusal(unknown, "{} is not a destination; `framealign route` lists them", destination);
    for (const std::string& camera : cameras) {
      if (!doorkeeper_.offers(camera)) return refusal(unknown, "{} is not among this router's cameras", camera);
    }
    return {};
  }

  // Of one channel, or of all if `only` is empty.
  OrRefusal<ChannelAnswer> states_for(const Identity& caller, const std::string& only) const {
    ChannelAnswer answer;
    for (const auto& [name, camera] : routes()) {
      if ((!only.empty() && name != only) || !may_list(caller, name, camera)) continue;
      const Stream& stream = streams_.at(name);
      ChannelState& state = answer.channels.emplace_back(stream.mixer->state());
      std::tie(state.name, state.live_camera, state.revision) = std::tie(name, camera, stream.revision);
      if (pair_) state.revision = pair_->revision_of(name);
      if (state.mode == ChannelState::Mode::live && host_.now() > stream.last_live_picture + kPicturesShowWithin)
        state.problem = fmt::format("{} gives no live picture", camera);
    }
    if (only.empty() || !answer.channels.empty()) return answer;
    return refusal(Refusal::Kind::unknown, "{} is not a destination that this key may see", only);
  }

  void obey(const Identity& caller, const ChannelRequest& request, const RouteDesk::Report& report) {
    const auto& [name, order] = std::tie(request.channel, request.order);
    if (auto ready = check_ready(); !ready) return report(refusal(Refusal::Kind::unavailable, "{}", ready.error()));
    if (auto valid = order.check(); !valid) return report(refusal(Refusal::Kind::invalid, "{}", valid.error()));
    if (order.verb == ChannelOrder::Verb::look) return report(states_for(caller, name));
    if (auto valid = check_route(caller, name, order.cameras()); !valid) return report(tl::unexpected(valid.error()));
    const auto state = [this, caller, channel = name](const auto& /*done*/) { return states_for(caller, channel); };
    if (order.verb == ChannelOrder::Verb::route) {
      return route(caller, {name, order.camera}, [state, report](const Result<RouteAnswer>& routed) {
        report(routed ? state(routed) : refusal(Refusal::Kind::conflict, "{}", routed.error()));
      });
    }
    Stream& stream = streams_.at(name);
    stream.mixer->order(order, stream.splicer.on_air(),
                        [this, &stream, channel = name, state, report](const OrRefusal<ChannelState>& outcome) {
                          if (!outcome) return report(tl::unexpected(outcome.error()));
                          ++stream.revision;
                          when_told(channel, [state, report](const Result<>& told) {
                            report(told ? state(told) : refusal(Refusal::Kind::unavailable, "{}", told.error()));
                          });
                        });
  }

  RouteAnswer answer_with(std::vector<Route> routes) const {
    RouteAnswer answer{std::move(routes)};
    for (const Route& route : answer.routes) {
      answer.rough_ms.push_back(feed_.rough_ms(route.camera));
      const auto stream = streams_.find(route.destination);
      const bool is_replaying = stream != streams_.end() && stream->second.mixer &&
                                stream->second.mixer->state().mode != ChannelState::Mode::live;
      answer.replaying.push_back(is_replaying ? 1 : 0);
    }
    return answer;
  }

  void route(const Identity& caller, const Route& route, RouteDesk::Answer answer) {
    if (auto ready = check_ready(); !ready) return answer(tl::unexpected(ready.error()));
    if (route.destination.empty() && route.camera.empty()) {
      std::vector<Route> list;
      for (const auto& [name, camera] : routes()) {
        if (may_list(caller, name, camera)) list.push_back({name, camera});
      }
      return answer(answer_with(std::move(list)));
    }
    if (auto valid = check_route(caller, route.destination, {route.camera}); !valid)
      return answer(tl::unexpected(valid.error().reason));
    Stream& stream = streams_.at(route.destination);
    if (stream.request) stream.request->answer(failure("a later route, to {}, has taken its place", route.camera));
    stream.request = {route.camera, host_.now(), std::move(answer)};
    point_at(route.destination, stream, route.camera);
    subscribe();
    if (stream.splicer.settled()) save_route(route.destination, stream);
  }

  void save_route(const std::string& name, Stream& stream) {
    const Route route{name, stream.splicer.on_air()};
    if (stream.splicer.settled() || route.camera == stream.first_camera) stream.awaits_first_camera = false;
    RouteDesk::Answer answer;
    if (stream.request && stream.splicer.settled()) answer = std::exchange(stream.request, std::nullopt)->answer;
    saved_.save(name, {route.camera, stream.first_camera}, [this, route, answer](const Result<>& saved) {
      Result<RouteAnswer> result = answer_with({route});
      if (!saved) {
        result =
            failure("{} shows {}, but a restart would undo that: {}", route.destination, route.camera, saved.error());
        host_.log(Severity::error, result.error());
      }
      if (answer)
        when_told(route.destination,
                  [answer, result](const Result<>& told) { answer(told.and_then([&] { return result; })); });
    });
  }

  void refuse_if_overdue(const std::string& name, Stream& stream) {
    if (!stream.request || stream.splicer.cutting()) return;
    const bool has_pictures = stream.splicer.wanted_has_pictures();
    const Duration patience = has_pictures ? kKeyframeShowsWithin : kPicturesShowWithin;
    if (host_.now() < stream.request->since + patience) return;
    give_up_route(name, stream,
                  fmt::format("{} gave no {} in {} s", stream.request->camera,
                              has_pictures ? "keyframe" : "live picture", patience / 1s));
  }

  void give_up_route(const std::string& name, Stream& stream, const std::string& reason) {
    if (!stream.request) return;
    point_at(name, stream, stream.awaits_first_camera ? stream.first_camera : stream.splicer.on_air());
    refuse(stream, reason);
  }

  static void refuse(Stream& stream, const std::string& reason) {
    if (const auto request = std::exchange(stream.request, std::nullopt))
      request->answer(failure("{}. It still shows {}", reason, stream.splicer.on_air()));
  }

  const Selection& selection_;
  const RouterOptions& options_;
  Duration output_delay_;
  Feed& feed_;
  RealHost& host_;
  Doorkeeper doorkeeper_;
  std::atomic<Duration> next_refusal_logged_{};
  RouteFile saved_;
  CutLog cuts_{host_, {selection_.output.name, selection_.output.nodes}};
  RouteDesk desk_;
  std::unique_ptr<SrtPort> port_;
  std::vector<SrtReader> waiting_readers_;  // until their destination shows what the pair's other router does
  std::optional<PairBook> pair_;
  TsTimeline timeline_;
  std::optional<int64_t> group_sent_at_;  // while one is being sent, so that all readers get it together
  std::map<std::string, Stream> streams_;
  std::map<Stream*, std::set<std::string>> needs_;
  Takers takers_;
  NameBudget names_;
  std::unique_ptr<LedgerReader> ledger_;  // once that is spent
  Ticker upkeep_;
};

}  // namespace

Result<> run_router(const Selection& selection, const RouterOptions& options) {
  const Result<Key> key = selection.host.key_file.empty() ? Key() : Key::load(selection.host.key_file);
  if (!key) return tl::unexpected(key.error());
  if (!key->is_node())
    return failure("a router checks its readers' keys, so it needs a node's key; give it with --key");
  Selection no_cameras = selection;
  no_cameras.cameras.clear();
  no_cameras.output.importance.clear();
  const Result<OutputOptions> output = live_stream_options(no_cameras, options.at, options.delay);
  const auto feed = output.and_then([&](const OutputOptions& live) { return Feed::open(no_cameras, live); });
  if (!feed) return tl::unexpected(feed.error());

  Router router(selection, options, key->secret, output->delay, **feed, (*feed)->host());
  if (auto opened = router.open(); !opened) return opened;
  (*feed)->host().log(Severity::info, fmt::format("the router takes readers at {}", options.at.url()));
  while (!(*feed)->stopping()) {
    if (const Group* group = (*feed)->next()) router.take(*group);
  }
  (*feed)->output().say_goodbye();
  return {};
}

}  // namespace framealign::media
