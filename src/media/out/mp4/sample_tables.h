#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"

// Turns what a file's fragments say of their samples into the tables of a plain file. It trusts none of its input.
namespace framealign::media {

// Reads big-endian numbers. Past the end it gives zeros, and is no longer sound.
class BoxReader {
 public:
  explicit BoxReader(ByteView box);  // it starts after the box's size and type
  uint64_t number(size_t bytes);
  ByteView take(size_t bytes);
  ByteView rest() const { return rest_; }
  bool is_sound() const { return is_sound_; }

 private:
  ByteView rest_;
  bool is_sound_ = true;
};

class BoxWriter {
 public:
  void open(std::string_view type);
  void open(std::string_view type, uint8_t version);  // with no flags
  void close();
  void number(uint64_t value, size_t bytes = 4);
  void append(ByteView more) { bytes_.insert(bytes_.end(), more.begin(), more.end()); }
  const std::vector<std::byte>& bytes() const { return bytes_; }

 private:
  std::vector<std::byte> bytes_;
  std::vector<size_t> open_;  // where each begins
};

std::vector<ByteView> whole_children_of(ByteView box);                        // up to the first that is not
ByteView box_at(ByteView box, std::initializer_list<std::string_view> path);  // empty if there is none

class SampleTable {
 public:
  struct Defaults {
    uint32_t duration = 0;
    uint32_t size = 0;
    uint32_t flags = 0;
  };

  explicit SampleTable(Defaults defaults) : defaults_(defaults) {}

  Result<> add(ByteView track_fragment, uint64_t fragment_at, uint64_t file_bytes);
  void stretch_to(uint64_t length);  // by its last sample
  void write(BoxWriter& out) const;  // all of an `stbl` but the descriptions

  bool empty() const { return samples_.empty(); }
  uint64_t first_dts() const { return first_dts_; }  // the other times count from here
  uint64_t length() const { return next_dts_ - first_dts_; }
  int64_t shown_until() const { return shown_until_; }

 private:
  struct Sample {
    uint32_t duration = 0;
    uint32_t size = 0;
    int32_t lead = 0;  // PTS minus DTS
    bool key = false;
  };
  struct Chunk {
    uint64_t offset = 0;
    uint32_t samples = 0;
  };

  Result<> go_on_at(uint64_t dts);
  Result<> add_run(ByteView run, Defaults defaults, uint64_t fragment_at, uint64_t file_bytes);

  Defaults defaults_;
  std::vector<Sample> samples_;
  std::vector<Chunk> chunks_;
  uint64_t first_dts_ = 0;
  uint64_t next_dts_ = 0;
  uint64_t next_offset_ = 0;
  int64_t shown_until_ = 0;
};

}  // namespace framealign::media
