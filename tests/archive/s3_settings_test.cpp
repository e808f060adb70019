#include "platform/objects/s3_settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace framealign {
namespace {

using testing::HasSubstr;

class S3Setup : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(home / ".aws"); }
  void TearDown() override { std::filesystem::remove_all(home); }

  Result<S3Settings> find(std::map<std::string, std::string> variables) const {
    variables["HOME"] = home;
    return S3Settings::find([&](const char* name) { return variables[name]; });
  }

  std::filesystem::path home = std::filesystem::path(testing::TempDir()) / fmt::format("s3-home-{}", ::getpid());
};

TEST_F(S3Setup, VariablesComeBeforeFilesAndNeverMixWithTheirKeys) {
  std::ofstream(home / ".aws/credentials") << "[default]\naws_access_key_id=A\naws_secret_access_key=B\n"
                                              "aws_session_token = T==\r\n[ show ]\n# aws_session_token=U\n"
                                              "aws_access_key_id=C\naws_secret_access_key=D";
  std::ofstream(home / ".aws/config") << "[profile show]\nregion = eu-west-1\nendpoint_url = http://store.test/\n";
  EXPECT_EQ(find({})->session_token, "T==");
  const S3Settings show = find({{"AWS_PROFILE", "show"}}).value();
  EXPECT_EQ(std::tie(show.key_id, show.secret, show.session_token, show.region), std::tuple("C", "D", "", "eu-west-1"));
  EXPECT_EQ(show.url_of(S3Place::parse("s3://b//act 1/").value(), "root"), "http://store.test/b/act%201/root");
  EXPECT_EQ(find({{"AWS_ACCESS_KEY_ID", "E"}, {"AWS_SECRET_ACCESS_KEY", "F"}})->session_token, "");
  EXPECT_THAT(find({{"AWS_ACCESS_KEY_ID", "E"}}).error(), HasSubstr("AWS_SECRET_ACCESS_KEY"));
}

TEST_F(S3Setup, FilesAreReadAsAmazonsToolsReadThem) {
  const std::string token(3000, 'T');
  std::ofstream(home / ".aws/credentials")
      << "[default]\n  aws_access_key_id = A\n  aws_secret_access_key = B ;C\n  aws_session_token = " << token
      << "==\n";
  for (const char* config : {"[profile default]\nregion = eu-west-2\n", "[default]\nREGION = eu-west-2\n",
                             "[default]\nregion: eu-west-2\n", "[profile  \"default\"]\nregion=eu-west-2",
                             "[default]\nregion = eu-west-2\ndynamodb =\n  region = ap-south-1\n"}) {
    std::ofstream(home / ".aws/config") << config;
    const S3Settings found = find({}).value();
    EXPECT_EQ(std::tie(found.region, found.secret, found.session_token), std::tuple("eu-west-2", "B ;C", token + "=="))
        << config;
  }
  std::ofstream(home / ".aws/config")
      << "[default]\nendpoint_url = http://all.test\nservices = ours\n[services ours]\n"
         "s3 =\n  endpoint_url = http://s3.test\nsqs =\n  endpoint_url = http://sqs.test\n";
  EXPECT_EQ(find({})->endpoint, "http://s3.test");
}

TEST_F(S3Setup, WhatMayHideAnEndpointIsNotPassedOver) {
  const auto error_with = [this](const char* config, const char* profile) {
    std::ofstream(home / ".aws/config") << config;
    const auto found = find({{"AWS_ACCESS_KEY_ID", "A"}, {"AWS_SECRET_ACCESS_KEY", "B"}, {"AWS_PROFILE", profile}});
    return found ? "" : found.error();
  };
  EXPECT_THAT(error_with("[default]\nendpoint_url\n", ""), HasSubstr("config: line 2"));
  EXPECT_THAT(error_with("[default]\nservices = ours\n", ""), HasSubstr("[services ours]"));
  EXPECT_THAT(error_with("[profile show]\nendpoint_url = http://s3.test\n", "shwo"), HasSubstr("no profile shwo"));
}

TEST_F(S3Setup, MistakesAreNamed) {
  EXPECT_THAT(find({}).error(), HasSubstr("AWS_ACCESS_KEY_ID"));
  const auto with = [this](const char* name, const char* value) {
    return find({{"AWS_ACCESS_KEY_ID", "A"}, {"AWS_SECRET_ACCESS_KEY", "B"}, {name, value}}).error();
  };
  EXPECT_THAT(with("AWS_ENDPOINT_URL", "store.test"), HasSubstr("https://"));
  EXPECT_THAT(with("AWS_REGION", "a/b"), HasSubstr("no S3 region"));
  EXPECT_THAT(with("AWS_SESSION_TOKEN", "a\nb"), HasSubstr("control character"));
  EXPECT_THAT(with("AWS_CONFIG_FILE", (home / "absent").c_str()), HasSubstr("absent"));
  for (const char* url : {"s3://", "s3:///a", "s3://a b/c", "s3://a/../b"}) EXPECT_FALSE(S3Place::parse(url)) << url;
}

}  // namespace
}  // namespace framealign
