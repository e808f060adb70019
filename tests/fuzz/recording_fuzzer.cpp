#include "media/out/gap_index.h"
#include "media/out/record/record_state.h"

// What a repeated `record` reads from its folder: record.state, of any release, and gaps.csv.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  const ByteView bytes = std::as_bytes(std::span(data, size));
  std::vector<std::byte> hashed(bytes.begin(), bytes.end());
  wire::append(hashed, hash_of(bytes));
  if (const auto state = media::decode_checkpoint(hashed))
    invariant(media::decode_checkpoint(media::encode_checkpoint(*state)).has_value());

  media::GapIndex gaps;
  gaps.add_file(text_of(bytes), {});
  const std::string rows = gaps.rows();
  gaps.add_file(text_of(bytes), {});
  invariant(gaps.rows() == rows);
  return 0;
}
