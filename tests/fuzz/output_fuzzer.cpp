#include "fuzz/small_show.h"
#include "playout/output/cursor.h"

// What nodes send to an output, and the cursor that it restarts from.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  show.play(input, [&] {
    if (input.below(16) != 0) {
      show.outputs.forge_message(Tap::Side::dialed, input);
      return;
    }
    OutputOptions options{.mode = static_cast<OutputMode>(input.below(2))};
    const Result<Cursor> cursor = decode_cursor(show.output(input.below(2)).cursor());
    if (!cursor) return;
    options.cursor = encode_cursor(input.edited(*cursor));
    std::ignore = show.add_output(options);
  });
  return 0;
}
