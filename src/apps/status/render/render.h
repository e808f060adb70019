#pragma once

#include <map>
#include <string>

#include "apps/status/model/overview.h"

namespace framealign {

std::string render_json(const Overview& overview);
std::string dismissal_path(const Problem& problem);  // where the page posts, to dismiss just what it showed
std::string render_text(const Overview& overview, bool every_row);  // otherwise, long tables keep their worst rows
std::string render_history(const Overview& overview, size_t most);  // the latest incidents
std::string render_gaps(const Overview& overview);                  // every output's, by camera and reason

using EventCounts = std::map<std::string, uint64_t, std::less<>>;
std::string render_metrics(const Overview& overview, const EventCounts& events);  // Prometheus's text format

}  // namespace framealign
