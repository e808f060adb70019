#include "media/router/cut_log.h"

namespace framealign::media {

CutLog::CutLog(Host& host, LedgerOptions options) : router_(options.name) {
  options.also_follows = {RecordKind::cuts};
  if (auto opened = LedgerReader::open(host, std::move(options), [this] { publish(); })) {
    cluster_ = std::move(*opened);
    cluster_->list({.from = kLatestClusterTime - 1ns});  // it is ready once it has the cuts of earlier processes
  } else {
    host.log(Severity::warning, "recorders will not hear of cuts: " + opened.error());
  }
}

void CutLog::note(const std::string& destination, RouterCuts::Cut cut) {
  untold_[destination].push_back(std::move(cut));
  publish();
}

void CutLog::publish() {
  if (!cluster_ || !cluster_->listing().ready) return;
  for (const auto& [destination, news] : std::exchange(untold_, {})) {
    const RecordKey key{RecordKind::cuts, hash_of(bytes_of(destination), hash_of(bytes_of(router_)))};
    const Catalog& catalog = cluster_->catalog();
    const uint64_t version = catalog.version_of(key);
    RouterCuts all{destination};
    if (version > 0) all.cuts = body_of<RouterCuts>(catalog.records().at(key)).value_or(all).cuts;
    all.cuts.insert(all.cuts.end(), news.begin(), news.end());
    if (all.cuts.size() > RouterCuts::kMost) all.cuts.erase(all.cuts.begin(), all.cuts.end() - RouterCuts::kMost);
    cluster_->publish(make_record(key, version + 1, all));
  }
}

}  // namespace framealign::media
