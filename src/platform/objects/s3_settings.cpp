#include "platform/objects/s3_settings.h"

#include <algorithm>
#include <cctype>

#include "base/core/url.h"
#include "base/files/descriptor.h"
#include "platform/objects/aws_file.h"

namespace framealign {
namespace {

using Section = AwsFile::Section;

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

bool is_plain(unsigned char letter) {
  return std::isalnum(letter) != 0 || letter == '-' || letter == '.' || letter == '_';
}

// One that the user has named must exist.
Result<AwsFile> read_aws_file(const std::string& named, const std::filesystem::path& usual) {
  if (std::error_code error; named.empty() && !std::filesystem::exists(usual, error) && !error) return {};
  const std::filesystem::path file = named.empty() ? usual : std::filesystem::path(named);
  return read_file(file).and_then([&](const std::string& text) {
    return AwsFile::parse(text).map_error([&](const std::string& why) { return file.string() + ": " + why; });
  });
}

// Whatever is passed over here may be an endpoint, without which the requests would go to Amazon.
Result<Section> read_profile(const S3Settings::Environment& environment, const std::string& profile) {
  const std::filesystem::path folder = environment("HOME") + "/.aws";
  const Result<AwsFile> credentials = read_aws_file(environment("AWS_SHARED_CREDENTIALS_FILE"), folder / "credentials");
  const Result<AwsFile> config = read_aws_file(environment("AWS_CONFIG_FILE"), folder / "config");
  if (!credentials || !config) return tl::unexpected(credentials ? config.error() : credentials.error());
  Section values = credentials->section(profile);
  values.merge(config->section("profile " + profile));
  if (profile == "default") values.merge(config->section(profile));
  if (values.empty() && profile != "default") return failure("Amazon's settings files have no profile {}", profile);
  if (!values.contains("services")) return values;
  Section services = config->section("services " + values["services"]);
  if (services.empty()) return failure("Amazon's config file has no [services {}]", values["services"]);
  if (services.contains("s3.endpoint_url")) values["endpoint_url"] = services["s3.endpoint_url"];
  return values;
}

Result<> check(const S3Settings& settings, const std::string& profile) {
  if (settings.key_id.empty() || settings.secret.empty()) {
    return failure(
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or those keys under [{}] in ~/.aws/credentials",
        profile);
  }
  const std::string& endpoint = settings.endpoint;
  if (!endpoint.empty() && !endpoint.starts_with("http://") && !endpoint.starts_with("https://"))
    return failure("the S3 endpoint must begin with https:// or http://");
  if (!std::ranges::all_of(settings.region, is_plain)) return failure("\"{}\" is no S3 region", settings.region);
  const auto is_visible = [](unsigned char letter) { return std::isgraph(letter) != 0; };
  if (!std::ranges::all_of(settings.key_id + settings.session_token + endpoint, is_visible))
    return failure("the S3 endpoint, key id or session token has a blank or a control character");
  return {};
}

}  // namespace

Result<S3Place> S3Place::parse(std::string_view url) {
  std::string_view rest = is_in_s3(url) ? url.substr(url.find('/') + 2) : "";
  S3Place place{std::string(take_until(rest, '/'))};
  if (place.bucket.empty() || place.bucket.starts_with('.') || !std::ranges::all_of(place.bucket, is_plain))
    return failure("{} names no bucket; give s3://BUCKET/PREFIX", url);
  while (!rest.empty()) {
    const std::string_view step = take_until(rest, '/');
    if (step == "." || step == "..") return failure("{} cannot have \"{}\" in its prefix", url, step);
    if (!step.empty()) place.prefix += std::string(step) + '/';
  }
  return place;
}

Result<S3Settings> S3Settings::find(const Environment& environment) {
  const std::string profile = environment("AWS_PROFILE").empty() ? "default" : environment("AWS_PROFILE");
  Result<Section> values = read_profile(environment, profile);
  if (!values) return tl::unexpected(values.error());
  values->try_emplace("region", "us-east-1");
  // A secret or a token is good only with its own key id.
  if (!environment("AWS_ACCESS_KEY_ID").empty())
    std::erase_if(*values, [](const auto& each) { return each.first.starts_with("aws_"); });
  const auto first_of = [&](std::initializer_list<const char*> variables, const char* key) {
    const auto* set = std::ranges::find_if(variables, [&](const char* each) { return !environment(each).empty(); });
    return set != variables.end() ? environment(*set) : (*values)[key];
  };
  S3Settings settings{first_of({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "endpoint_url"),
                      first_of({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region"),
                      first_of({"AWS_ACCESS_KEY_ID"}, "aws_access_key_id"),
                      first_of({"AWS_SECRET_ACCESS_KEY"}, "aws_secret_access_key"),
                      first_of({"AWS_SESSION_TOKEN"}, "aws_session_token"),
                      first_of({"AWS_CA_BUNDLE"}, "ca_bundle")};
  return check(settings, profile).map([&] { return std::move(settings); });
}

std::string S3Settings::url_of(const S3Place& place, const std::string& name) const {
  const std::string key = escaped_for_url(place.prefix + name);
  if (!endpoint.empty())
    return fmt::format("{}/{}/{}", endpoint.substr(0, endpoint.find_last_not_of('/') + 1), place.bucket, key);
  // Amazon's certificates cover no bucket with a dot in its name.
  return place.bucket.find('.') == std::string::npos
             ? fmt::format("https://{}.s3.{}.amazonaws.com/{}", place.bucket, region, key)
             : fmt::format("https://s3.{}.amazonaws.com/{}/{}", region, place.bucket, key);
}

}  // namespace framealign
