// Holds each message and file to the bytes that a release wrote.
#include "released/formats.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <set>

#include "support/checkout.h"

namespace framealign::released {
namespace {

struct Sample {
  std::vector<std::byte> bytes;
  std::vector<Step> steps;
  std::set<std::string> fields;
};

std::vector<std::byte> bytes_in(const std::string& hex) {
  std::vector<std::byte> bytes;
  for (size_t at = 0; at < hex.size(); at += 2)
    bytes.push_back(static_cast<std::byte>(std::stoi(hex.substr(at, 2), nullptr, 16)));
  return bytes;
}

std::map<std::string, Sample> read_samples() {
  std::ifstream file(in_checkout("tests/released/e21027e4/formats.txt"));
  std::map<std::string, Sample> samples;
  std::string title;
  for (Step step; file >> step.field >> step.bytes;) {
    if (step.bytes.starts_with('=')) {
      title = step.field;
      samples[title].bytes = bytes_in(step.bytes.substr(1));
    } else {
      samples[title].steps.push_back(step);
      samples[title].fields.insert(step.field);
    }
  }
  return samples;
}

// As the release's decoder would: it skips what is left of a struct that has a length, and of the whole.
void expect_the_release_to_read(ByteView bytes, const Sample& sample) {
  std::vector<ByteView> unread{bytes};
  for (const Step& step : sample.steps) {
    if (step.bytes == "}") {
      unread.pop_back();
      continue;
    }
    auto size = static_cast<uint32_t>(step.bytes.size() / 2);
    ASSERT_TRUE((step.bytes != "{" || wire::take(unread.back(), size)) && size <= unread.back().size()) << step.field;
    const ByteView taken = std::exchange(unread.back(), unread.back().subspan(size)).first(size);
    if (step.bytes == "{") {
      unread.push_back(taken);
    } else {
      ASSERT_EQ(hex_of(taken), step.bytes) << step.field;
    }
  }
}

void expect_the_same_fields(std::vector<Step> steps, const Sample& sample) {
  std::erase_if(steps, [&](const Step& step) { return !sample.fields.contains(step.field); });
  const auto [ours, theirs] = std::ranges::mismatch(steps, sample.steps);
  if (theirs != sample.steps.end()) ADD_FAILURE() << theirs->field << " is missing, moved or misread";
}

class ReleasedFormats : public testing::Test {
 protected:
  template <class T>
  T as_released() {
    return wire::decode<T>(samples_.at(title_of(T{})).bytes).value();
  }

  template <class Check>
  void check_each(Check check) {
    size_t checked = 0;
    for_each_format([&]<class T>(const T& format) {
      const auto sample = samples_.find(title_of(format));
      if (sample == samples_.end()) return;
      SCOPED_TRACE(sample->first);
      std::optional<T> value = wire::decode<T>(sample->second.bytes);
      ASSERT_TRUE(value.has_value());
      check(*value, sample->second);
      ++checked;
    });
    EXPECT_GT(checked, 0);
    EXPECT_EQ(checked, samples_.size()) << "some cannot be read, or have another name or number";
  }

  const std::map<std::string, Sample> samples_ = read_samples();
};

TEST_F(ReleasedFormats, AreReadWithEveryValueInItsField) {
  check_each([](auto& value, const Sample& sample) { expect_the_same_fields(FieldWalk::steps_of(value), sample); });
}

TEST_F(ReleasedFormats, AreStillWhatTheReleaseReadsWhenEveryLaterFieldIsSet) {
  check_each([](auto& value, const Sample& sample) {
    FieldWalk::fill(value, [&](const std::string& field) { return !sample.fields.contains(field); });
    expect_the_release_to_read(wire::encode(value), sample);
  });
}

TEST_F(ReleasedFormats, LeaveWhatTheyDoNotSayUnknown) {
  EXPECT_FALSE(as_released<Hello>().wants_lane);
  EXPECT_EQ(as_released<Delivery>().stamp, kNoStamp);
  EXPECT_EQ(as_released<Notices>().stamp, kNoStamp);
  EXPECT_NE(send_stamp(MachineTime{}), kNoStamp);
  EXPECT_EQ(as_released<Receipt>().in_time_below, kNoAge);
  for (const Build& build : {as_released<NodeReport>().build, as_released<AgentReport>().process.build}) {
    EXPECT_EQ(build.release, "");
    EXPECT_EQ(build.newest_version, 2);
  }
}

}  // namespace
}  // namespace framealign::released
