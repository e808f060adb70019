#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "playout/copier/survey.h"

namespace framealign {

// Cameras that a recording is owed, by name or pattern, and for which time.
struct Term {
  std::string cameras;
  ClusterTime since{};
  ClusterTime until = ClusterTime::max();
  FRAMEALIGN_FIELDS(cameras, since, until)
  bool operator==(const Term&) const = default;
};

// A log whose name is a camera's and one of these suffixes is that camera's sound.
struct SoundNames {
  std::vector<std::string> suffixes;  // each begins with the first
  bool is_wanted = true;
};

// Which logs a recording takes, as which cameras, and for which time.
class Scope {
 public:
  Scope(std::vector<Term> terms, SoundNames sound) : terms_(std::move(terms)), sound_(std::move(sound)) {}

  void set_terms(std::vector<Term> terms);
  const std::vector<Term>& terms() const { return terms_; }
  void end_at(ClusterTime end) { end_ = end; }

  const std::optional<std::string>& camera_of(const std::string& log);  // empty if the recording does not take it
  Period period_of(const std::string& camera) const;
  ClusterTime start() const;
  ClusterTime end() const;
  LedgerQuery query() const;

 private:
  bool selects(const std::string& camera) const;
  std::optional<std::string> find_camera_of(const std::string& log) const;

  std::vector<Term> terms_;
  SoundNames sound_;
  ClusterTime end_ = ClusterTime::max();
  std::map<std::string, std::optional<std::string>> cameras_of_logs_;
};

}  // namespace framealign
