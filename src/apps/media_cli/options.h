#pragma once

#include <string>

#include "apps/cli/cluster_options.h"
#include "media/common/endpoint.h"
#include "media/out/past_span.h"
#include "media/out/record/destination.h"

// Options that several media subcommands share.
namespace framealign::cli {

class EndpointOptions {
 public:
  void add_to(CLI::App& app, const std::string& name, const std::string& description);
  media::Endpoint outline() const;  // for CLI::App::callback(): it reads no file, and throws at a mistake
  Result<media::Endpoint> resolve() const;

 private:
  std::string option_;
  std::string text_ = "-";
  std::string passphrase_file_;
  bool call_ = false;
  double latency_ms_ = to_ms(media::Endpoint::Srt().latency);
};

CLI::Option* add_copy_option(CLI::App& app, std::string& bucket, const std::string& description);
std::string check_place(const std::string& text);  // of a folder or s3://; it gives the mistake, if any
void add_from_option(CLI::App& app, std::string& recording);
CLI::Option* add_archive_address_option(CLI::App& app, const std::string& name, std::optional<Address>& address);

class SelectionOptions {
 public:
  enum class KeyOf : uint8_t { output, node };  // unless --key gives another

  void add_to(CLI::App& app);
  void add_patterns_to(CLI::App& app);  // in place of add_to(), for a command whose users choose the cameras
  void add_from_to(CLI::App& app) { add_from_option(app, from_); }
  bool reads_an_archive() const { return !from_.empty(); }
  const std::vector<std::string>& cameras() const { return cameras_; }
  media::Selection outline() const { return {cameras_, !no_audio_}; }  // with no cluster
  Result<media::Selection> resolve(KeyOf key = KeyOf::output) const;

 private:
  ClusterOptions cluster_;
  std::vector<std::string> cameras_;
  std::string name_;
  std::string from_;
  bool no_audio_ = false;
};

// Of a live stream: its delay, and what it goes without when a link is too small.
class StreamOptions {
 public:
  void add_to(CLI::App& app);
  Duration delay() const { return from_ms(delay_ms_); }
  void rank_into(media::Selection& selection) const;

 private:
  double delay_ms_ = to_ms(kDefaultDelay);
  OutputOptions rank_;
};

void add_srt_latency_option(CLI::App& app, double& latency_ms);
// --start, --end, and the option that it gives, which counts back from now.
CLI::Option* add_past_options(CLI::App& app, media::PastTimes& times, const std::string& ago_name,
                              const std::string& ago_description);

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
