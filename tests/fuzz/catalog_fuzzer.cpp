#include "base/wire/catalog.h"
#include "base/wire/hold.h"
#include "fuzz/input.h"
#include "node/catalog/catalog_file.h"
#include "node/catalog/hold_reminders.h"
#include "time/clock/era_map.h"

// A catalog's file and messages: raw bytes, and nearly valid records with true checksums.
namespace framealign::fuzz {
namespace {

constexpr MachineTime kNow(1h);
constexpr ClusterTime kThen(2h);

Manifest some_manifest(Input& input) {
  const RunId run = 1 + input.below(2);
  return {.source = 1 + input.below(3),
          .version = 1 + input.below(4),
          .machine = "rack",
          .predecessors = {1 + input.below(3)},
          .generation = input.below(3),
          .predecessors_listed = input.below(2) == 0,
          .outlived = {input.below(5)},
          .runs = {{.camera = "a",
                    .run = run,
                    .eras = {{1, {kThen, WallTime(1h)}, kThen + 1s, 1s}, {2}},
                    .dropped = {{run, 2, 4}}},
                   {.camera = "b", .run = 1, .on_air = input.below(2) == 0, .end = 9}},
          .jumps = {{1, 2, 10s}, {2, 3, -10s}}};
}

Hold some_hold(Input& input) {
  const HeldCamera progress{"a", {{1, 0, 4}}, {{{1, 4, 6}, Loss::expired}}};
  return {.id = 1 + input.below(2),
          .version = 1 + input.below(4),
          .name = "iso",
          .cameras = {"a*"},
          .from = kThen,
          .progress = {progress},
          .start = {3, kThen, WallTime(1h)},
          .end = {1, kThen}};
}

void question(const Catalog& catalog) {
  const View view{.era = 3, .day = {{kThen, WallTime(2h)}}};
  EraMap eras;
  eras.follow(catalog, view);
  HoldTerms terms;
  for (const Hold& hold : holds_in(catalog)) {
    terms.note(catalog, hold.id);
    for (const RunStanding& run : catalog.runs_of("a"))
      std::ignore = eras.has_misdated_frames_for(hold, run.listed.eras);
    invariant(hold.check().has_value());
    const HeldCamera* progress = hold.covers("a") ? hold.progress_of("a") : nullptr;
    if (progress != nullptr) std::ignore = progress->settled();
  }
  for (const Hold& hold : terms.reminders_for({}).holds) invariant(!hold.is_open() || record_of_reminder(hold, {}));
  for (const RunStanding& run : catalog.runs([](const std::string& /*camera*/) { return true; })) {
    invariant(!run.logs.empty() && check_log_name(run.logs.front()).has_value());
    invariant(catalog.sources().contains(run.source) && run.may_grow >= run.listed.open());
  }
  for (const auto& [id, source] : catalog.sources()) {
    invariant(catalog.is_open(id) || catalog.through(id) == ClusterTime::max());
    invariant(catalog.successor_of(id) != id && catalog.silence(id, kNow) >= 0ns);
  }
}

void play(Input& input) {
  Catalog catalog;
  CatalogNews news;
  for (size_t steps = input.below(12); steps > 0; --steps) {
    const SourceId source = 1 + input.below(3);
    news.records.push_back(record_of(input.edited(some_manifest(input))));
    if (input.below(4) == 0) news.records.push_back(input.edited(record_of(SourceClosure{4, source})));
    news.records.push_back(input.edited(record_of(input.edited(some_hold(input)))));
    if (input.below(4) == 0) news.records.push_back(closure_of(some_hold(input)));
    news.watermarks.push_back(input.edited(Watermark{source, 1, steps, {}, {}, {{"a", 1, 8, {{1, 5, 8}}}}}));
    std::ignore = catalog.merge(input.edited(news), kNow);
    if (input.below(8) == 0) catalog.forget(news.records[input.below(news.records.size())].key);
    question(catalog);
  }
  std::vector<std::byte> file = encode_catalog_file(1, news);
  invariant(decode_catalog_file(file).contents.records == news.records);
  input.edit(file);
  const ByteView rest = input.rest();
  file.insert(file.begin() + std::ssize(file) / 2, rest.begin(), rest.end());
  for (const CatalogRecord& record : decode_catalog_file(file).contents.records)
    invariant(std::ranges::count(news.records, record) > 0);
  std::ignore = catalog.merge(decode_catalog_file(rest).contents, kNow);
  std::ignore = catalog.merge(wire::decode<CatalogNews>(rest).value_or(CatalogNews{}), kNow);
  std::ignore = wire::decode<FollowCatalog>(rest);
  question(catalog);
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::Input input(data, size);
  framealign::fuzz::play(input);
  return 0;
}
