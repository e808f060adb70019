#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "fuzz/input.h"

// Stands in for libFuzzer: runs each file of one folder through the target, which aborts if something is wrong.
int main(int argc, char** argv) {
  size_t count = 0;
  std::error_code error;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(argc == 2 ? argv[1] : "", error)) {
    std::ifstream in(file, std::ios::binary);
    const std::vector<uint8_t> bytes(std::istreambuf_iterator<char>(in), {});
    std::fputs((file.string() + '\n').c_str(), stderr);
    LLVMFuzzerTestOneInput(bytes.data(), bytes.size());
    ++count;
  }
  return count > 0 ? 0 : 1;
}
