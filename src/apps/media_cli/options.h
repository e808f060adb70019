#pragma once

#include <string>

#include "apps/cli/cluster_options.h"
#include "media/common/endpoint.h"
#include "media/out/recording_folder.h"

// Options that several media subcommands share.
namespace framealign::cli {

class EndpointOptions {
 public:
  void add_to(CLI::App& app, const std::string& name, const std::string& description);
  Result<media::Endpoint> resolve() const;

 private:
  std::string text_ = "-";
  std::string passphrase_file_;
  bool call_ = false;
  double latency_ms_ = to_ms(media::Endpoint::Srt().latency);
};

class SelectionOptions {
 public:
  void add_to(CLI::App& app);
  Result<media::Selection> resolve() const;

 private:
  ClusterOptions cluster_;
  std::vector<std::string> cameras_;
  std::string name_;
  bool no_audio_ = false;
};

class DestinationOptions {
 public:
  void add_to(CLI::App& app, const std::string& description);
  media::Destination resolve() const {
    return {folder_, format_ == "mov" ? media::Container::mov : media::Container::mp4};
  }

 private:
  std::string folder_;
  std::string format_ = "mp4";
};

// Keeps libav's own log to what is fatal, or to warnings at the debug level, and lets a closed pipe be an error.
void prepare_libav(Severity log_level);

}  // namespace framealign::cli
