#include <sstream>
#include <utility>

#include "apps/api/failure.h"
#include "apps/settings/resolve.h"
#include "client/subscriber.h"
#include "playout/output/group_times.h"

using namespace framealign;
using namespace framealign::api;

namespace {

fa_frame plain(const Frame& frame) {
  const EntryHeader& header = frame.header;
  static_assert(sizeof(fa_frame) == 72, "programs that were built with an earlier header step through lists of these");
  return {.camera = frame.camera->name.c_str(),
          .data = frame.payload.view().data(),
          .size = frame.payload.size(),
          .run = header.run,
          .seq = header.seq,
          .instant_ns = to_ns(header.instant),
          .tick_ns = to_ns(header.tick),
          .capture_ns = to_ns(header.capture),
          .format = header.format,
          .key = header.key,
          .basis = static_cast<uint8_t>(header.basis),
          .bound_100us = static_cast<uint16_t>(std::min<uint64_t>((uint64_t{header.bound_us} + 99) / 100, UINT16_MAX))};
}

fa_gap plain(const Gap& gap) {
  static_assert(Gap::kToEndOfRun == FA_TO_END_OF_RUN);
  const char* reason = &name_of(gap.reason).front();  // a whole literal, so it ends in a zero
  return {gap.camera->name.c_str(), gap.run, gap.first_seq, gap.last_seq, reason};
}

const char* plain(const Camera* camera) { return camera->name.c_str(); }

template <class List, class Item, class Plain>
List plain_list(const std::vector<Item>& items, std::vector<Plain>& kept) {
  kept.clear();
  for (const Item& item : items) kept.push_back(plain(item));
  return {kept.data(), kept.size()};
}

// A group as C sees it. It points into the output's own.
class PlainGroup {
 public:
  const fa_group* fill(const Group& group, const Calendar& calendar) {
    group_ = {.number = group.number,
              .instant_ns = to_ns(group.instant),
              .time_of_day_ns = to_ns(time_of_day_of(group, calendar)),
              .frames = plain_list<fa_frames>(group.frames, frames_),
              .gaps = plain_list<fa_gaps>(group.gaps, gaps_),
              .late = plain_list<fa_names>(group.late, late_),
              .blind = plain_list<fa_names>(group.blind, blind_),
              .added = plain_list<fa_names>(group.added, added_),
              .dropped = plain_list<fa_names>(group.dropped, dropped_),
              .to_decode = plain_list<fa_frames>(group.to_decode, to_decode_),
              .unaligned = plain_list<fa_frames>(group.unaligned, unaligned_),
              .late_references = plain_list<fa_frames>(group.late_references, late_references_)};
    for (size_t each = 0; each < unaligned_.size(); ++each) {
      fa_frame& frame = unaligned_[each];
      const Duration lead = lead_over(group.unaligned[each].header, group, calendar);
      for (int64_t* time : {&frame.instant_ns, &frame.tick_ns, &frame.capture_ns}) *time += lead.count();
    }
    return &group_;
  }

 private:
  fa_group group_{};
  std::vector<fa_frame> frames_, to_decode_, unaligned_, late_references_;
  std::vector<fa_gap> gaps_;
  std::vector<const char*> late_, blind_, added_, dropped_;
};

Result<std::vector<Address>> nodes_from(const char* list, const Settings& settings) {
  if (list == nullptr) return node_addresses(settings);
  std::vector<Address> nodes;
  std::istringstream items(list);
  for (std::string item; std::getline(items >> std::ws, item, ',');) {
    const Result<Address> address = parse_network_address(item);
    if (!address) return tl::unexpected(address.error());
    nodes.push_back(*address);
  }
  return nodes;
}

OutputOptions output_from(const fa_subscriber_options& given) {
  OutputOptions options{.mode = given.complete || given.rewind_ns != 0 ? OutputMode::complete : OutputMode::live,
                        .auto_delay = given.delay_ns == FA_AUTO_DELAY,
                        .rewind = Duration(given.rewind_ns),
                        .decode_order = given.decode_order,
                        .instant_picture = given.instant_picture,
                        .keep_unaligned = given.keep_unaligned};
  if (given.name != nullptr) options.name = given.name;
  if (given.delay_ns != 0 && !options.auto_delay) options.delay = Duration(given.delay_ns);
  for (const char* camera : std::span(given.cameras, given.camera_count)) options.cameras.push_back(text_of(camera));
  const auto* cursor = static_cast<const std::byte*>(given.cursor);
  options.cursor.assign(cursor, cursor + given.cursor_size);
  return options;
}

Result<std::unique_ptr<Subscriber>> open(const fa_subscriber_options& given, const Settings& settings) {
  HostOptions host = host_options(settings, Role::output);
  if (given.key_file != nullptr) host.key_file = given.key_file;
  return nodes_from(given.nodes, settings).and_then([&](const std::vector<Address>& nodes) {
    OutputOptions options = output_from(given);
    options.nodes = nodes;
    if (given.nodes == nullptr) options.relays = settings.site.relays;
    return Subscriber::open(options, host);
  });
}

}  // namespace

struct fa_subscriber {
  std::unique_ptr<Subscriber> inner;
  bool decodes = false;
  PlainGroup group;
  const Group* given = nullptr;
  // A signal's handler in Python may ask for the last group while the program is still copying the one before.
  PlainGroup last_group;
  Group before_last;
  std::vector<std::byte> cursor;
  std::string problem;

  fa_result give(const Group* next, const fa_group** out) { return give_in(group, given = next, out); }

  fa_result give_last(const fa_group** out) {
    if (given != nullptr) before_last = *std::exchange(given, nullptr);
    return give_in(last_group, inner->last(), out);
  }

  fa_result give_in(PlainGroup& plain, const Group* next, const fa_group** out) const {
    *out = next != nullptr ? plain.fill(*next, inner->output().calendar()) : nullptr;
    return yes_if(next != nullptr);
  }
};

fa_subscriber* fa_subscribe(const fa_subscriber_options* options) {
  const fa_subscriber_options given = options != nullptr ? *options : fa_subscriber_options{};
  return guarded<fa_subscriber*>(nullptr, [&] {
    return find_settings(text_of(given.settings))
        .and_then([&](const Settings& settings) { return open(given, settings); })
        .map([&](std::unique_ptr<Subscriber>&& inner) {
          return new fa_subscriber{std::move(inner), given.decode_order || given.instant_picture};
        });
  });
}

fa_result fa_next(fa_subscriber* subscriber, int64_t timeout_ns, const fa_group** group) {
  return guarded(FA_ERROR, [&]() -> Result<fa_result> {
    *group = nullptr;
    if (subscriber->inner->has_ended()) return failure("the subscription has ended, with its last group");
    const fa_result given = subscriber->give(subscriber->inner->next(Duration(timeout_ns)), group);
    return subscriber->inner->check_accepted().map([&] { return given; });
  });
}

fa_result fa_last(fa_subscriber* subscriber, const fa_group** group) {
  return guarded(FA_ERROR, [&] { return subscriber->give_last(group); });
}

void fa_interrupt(fa_subscriber* subscriber) { subscriber->inner->interrupt(); }

fa_result fa_add_camera(fa_subscriber* subscriber, const char* camera) {
  return guarded(FA_ERROR, [&] { return subscriber->inner->output().add_camera(text_of(camera)).map(yes); });
}

fa_result fa_drop_camera(fa_subscriber* subscriber, const char* camera) {
  return guarded(FA_ERROR, [&] {
    subscriber->inner->output().drop_camera(text_of(camera));
    return FA_YES;
  });
}

fa_result fa_take_late_references(fa_subscriber* subscriber) {
  return guarded(FA_ERROR, [&]() -> Result<fa_result> {
    if (!subscriber->decodes) return failure("late references are for decoding, so subscribe with `decode_order`");
    subscriber->inner->output().set_late_reach(kUsualLateReach);
    return FA_YES;
  });
}

fa_result fa_set_priority(fa_subscriber* subscriber, int priority) {
  return guarded(FA_ERROR, [&]() -> Result<fa_result> {
    if (!std::in_range<int8_t>(priority)) return failure("a priority is from {} to {}", INT8_MIN, INT8_MAX);
    subscriber->inner->output().set_priority(static_cast<int8_t>(priority));
    return FA_YES;
  });
}

fa_result fa_set_patience(fa_subscriber* subscriber, int64_t patience_ns) {
  return guarded(FA_ERROR, [&]() -> Result<fa_result> {
    if (patience_ns < 0) return failure("the patience cannot be negative");
    subscriber->inner->output().set_patience(Duration(patience_ns));
    return FA_YES;
  });
}

fa_result fa_set_importance(fa_subscriber* subscriber, const char* camera, int importance) {
  return guarded(FA_ERROR,
                 [&] { return subscriber->inner->output().set_importance(text_of(camera), importance).map(yes); });
}

const void* fa_cursor(fa_subscriber* subscriber, size_t* size) {
  return guarded<const void*>(nullptr, [&] {
    const void* cursor = fa_peek_cursor(subscriber, size);
    if (cursor != nullptr && *size > 0) subscriber->inner->expect_a_successor();
    return cursor;
  });
}

const void* fa_peek_cursor(fa_subscriber* subscriber, size_t* size) {
  return guarded<const void*>(nullptr, [&] {
    // A signal's handler in Python may ask while the program is still copying the last answer.
    if (auto fresh = subscriber->inner->output().cursor(); fresh != subscriber->cursor)
      subscriber->cursor = std::move(fresh);
    *size = subscriber->cursor.size();
    return *size > 0 ? static_cast<const void*>(subscriber->cursor.data()) : "";
  });
}

const char* fa_subscriber_problem(fa_subscriber* subscriber) {
  return guarded<const char*>(nullptr, [&] {
    subscriber->problem = subscriber->inner->output().problem();
    return subscriber->problem.c_str();
  });
}

void fa_subscriber_free(fa_subscriber* subscriber) {
  if (subscriber == nullptr) return;
  guarded(FA_ERROR, [&] {
    subscriber->inner->output().say_goodbye();
    return FA_YES;
  });
  delete subscriber;
}

void fa_subscriber_abandon(fa_subscriber* subscriber) { delete subscriber; }
