#include "apps/control/cluster_backend.h"

#include <thread>

#include "client/router_call.h"
#include "cluster/links/mark_edit.h"
#include "media/out/record/clip.h"
#include "playout/tape/tape_loader.h"

namespace framealign::control {
namespace {

using enum Refusal::Kind;

constexpr Duration kUpkeepInterval = 100ms;
constexpr Duration kAnswerWithin = 6s;  // which outlasts a node's failure
constexpr Duration kLookInterval = 10ms;

// A clip begins at the picture that is nearest to its start, but an in point's picture is the last by then.
Duration age_of_picture_at(ClusterTime in, const media::Selection& selection) {
  const auto client = media::LedgerClient::open(selection, true);
  if (!client) return {};
  const auto tape = std::make_shared<Tape>(selection.cameras.front());
  const ClusterTime time = in + kSameExposure;
  TapeLoader loader((*client)->reader(), [] {});
  loader.load({tape}, time, time);
  const auto is_loaded = [&] {
    loader.follow();
    return loader.is_idle();
  };
  const Entry* frame = (*client)->wait(is_loaded, kAnswerWithin) ? tape->frame_at(time) : nullptr;
  if (frame == nullptr || time - frame->header.instant > frame->header.rate.period() * 3 / 2) return {};
  return in - (frame->header.is_placed() ? frame->header.tick : frame->header.instant);
}

}  // namespace

ClusterBackend::ClusterBackend(RealHost& host, const View& view, Options options)
    : host_(host),
      options_(std::move(options)),
      book_(host, options_.cluster.output.name),
      upkeep_(host, kUpkeepInterval,
              [this, &view] {
                if (!options_.archives_marks) book_.maintain(view);
              }),
      clips_(options_.clips, std::bind_front(&ClusterBackend::cut, this)) {
  if (options_.archives_marks) book_.stand_in_for_members(*options_.archives_marks);
}

void ClusterBackend::close() {
  const std::scoped_lock held(mutex_);
  is_closed_ = true;
  work_done_.notify_all();
}

void ClusterBackend::on_books_thread(const std::function<void()>& work) {
  bool has_run = false;
  std::unique_lock held(mutex_);
  host_.post([&] {
    const std::scoped_lock held_there(mutex_);
    if (is_closed_) return;
    work();
    has_run = true;
    work_done_.notify_all();
  });
  work_done_.wait(held, [&] { return has_run || is_closed_; });
}

OrRefusal<ChannelAnswer> ClusterBackend::ask_router(const ChannelRequest& request) {
  HostOptions options = options_.cluster.host;
  options.coalesce = {};
  const auto host = RealHost::create(options);
  if (!host) return refusal(unavailable, "{}", host.error());
  const Address& router =
      options_.routers.at(working_router_ = find_working_router(**host, options_.routers, working_router_));
  const RouterCall<ChannelAnswer> call(**host, router, request);
  if (call.answer()) return *call.answer();
  if (call.was_heard()) return refusal(call.refusal_kind(), "{}", call.answer().error());
  return refusal(unavailable, "{}: {}; give the multiview its address with --router", router.text(),
                 call.answer().error());
}

OrRefusal<> ClusterBackend::read_marks(const std::function<void(const MarkBook&)>& read) {
  OrRefusal<> outcome = refusal(unavailable, "too few nodes have answered to know the marks");
  on_books_thread([&] {
    if (!book_.has_read_all()) return;
    read(book_);
    outcome = {};
  });
  return outcome;
}

bool ClusterBackend::wait_on_books_thread(const std::function<bool()>& is_over) {
  bool it_is = false;
  for (const Duration deadline = raw_now() + kAnswerWithin; raw_now() < deadline;) {
    on_books_thread([&] { it_is = is_over(); });
    if (it_is) break;
    std::this_thread::sleep_for(kLookInterval);
  }
  return it_is;
}

OrRefusal<> ClusterBackend::change_marks(RecordKey key, const ChangeMarks& change) {
  if (options_.archives_marks) return refusal(conflict, "an archive's marks can be read, but not changed");
  bool can_store = false;
  on_books_thread([&] { can_store = book_.can_store(); });
  if (!can_store) return refusal(unavailable, "too few nodes answer to store that");
  return key.author == 0 ? add_record(change) : edit_record(key, change);
}

OrRefusal<> ClusterBackend::add_record(const ChangeMarks& change) {
  OrRefusal<RecordVersion> added = refusal(unavailable, "the multiview is stopping");
  on_books_thread([&] { added = change(book_); });
  if (!added) return tl::unexpected(added.error());
  if (wait_on_books_thread([&] { return book_.is_stored(*added); })) return {};
  return refusal(unavailable, "the change is made, but two nodes have yet to store it");
}

OrRefusal<> ClusterBackend::edit_record(RecordKey key, const ChangeMarks& change) {
  OrRefusal<> outcome;
  MarkEdit edit(book_, key, [&](MarkBook& book) {
    outcome = change(book).map([](RecordVersion /*written*/) {});
    return outcome.has_value();
  });
  const bool is_over = wait_on_books_thread([&] { return edit.advance() >= MarkEdit::Stage::done; });
  if (is_over) return outcome;
  on_books_thread([&] { edit.give_up(); });
  return refusal(
      unavailable, "too few nodes answer, or too many operators are changing it, so {}",
      edit.may_have_taken_effect() ? "the change may not last; look before you repeat it" : "it is unchanged");
}

Result<> ClusterBackend::cut(const Clip& clip, const std::filesystem::path& folder) const {
  run_in_background();
  media::Selection selection = options_.cluster;
  selection.output.name = "clip";
  std::tie(selection.cameras, selection.with_sound) = std::tie(clip.span.cameras, clip.with_sound);
  const Mark& span = clip.span;
  const Duration age = age_of_picture_at(span.in.time, selection);
  const media::ClipBounds bounds{span.in.time - age, span.out.time + kSameExposure, span.in.day - age,
                                 span.out.day + kSameExposure};
  return media::clip(selection, {folder}, {.bounds = bounds});
}

}  // namespace framealign::control
