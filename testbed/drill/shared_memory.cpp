#include "testbed/drill/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace framealign::drill {
namespace {

tl::unexpected<std::string> give_up(int descriptor) {
  auto error = failure("cannot share memory: {}", std::generic_category().message(errno));
  if (descriptor >= 0) close(descriptor);
  return error;
}

Result<std::unique_ptr<SharedMemory>> map(int descriptor) {
  struct stat status{};
  if (descriptor < 0 || fstat(descriptor, &status) != 0) return give_up(descriptor);
  const auto size = static_cast<size_t>(status.st_size);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) return give_up(descriptor);
  return std::make_unique<SharedMemory>(descriptor, std::span(static_cast<std::byte*>(memory), size));
}

}  // namespace

Result<std::unique_ptr<SharedMemory>> SharedMemory::create(size_t bytes) {
  const int descriptor = memfd_create("framealign-drill", MFD_CLOEXEC);
  if (descriptor < 0 || ftruncate(descriptor, static_cast<off_t>(bytes)) != 0) return give_up(descriptor);
  return map(descriptor);
}

Result<std::unique_ptr<SharedMemory>> SharedMemory::open(const std::filesystem::path& name) {
  return map(::open(name.c_str(), O_RDWR | O_CLOEXEC));
}

SharedMemory::~SharedMemory() {
  munmap(bytes_.data(), bytes_.size());
  close(descriptor_);
}

std::filesystem::path SharedMemory::name() const { return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_); }

}  // namespace framealign::drill
