#include "base/files/descriptor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <system_error>

namespace framealign {
namespace {

constexpr mode_t kFileMode = 0666;
constexpr off_t kMaxSmallFileBytes = off_t{64} << 20;

auto last_error(std::string_view action) { return failure("cannot {}: {}", action, errno_text()); }

}  // namespace

std::string errno_text() { return std::generic_category().message(errno); }

Result<Descriptor> Descriptor::open(const std::filesystem::path& path, int flags) {
  Descriptor opened(::open(path.c_str(), flags | O_CLOEXEC, kFileMode));
  if (!opened) return failure("cannot open {}: {}", path.native(), errno_text());
  return opened;
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  std::swap(handle_, other.handle_);
  return *this;
}

Descriptor::~Descriptor() {
  if (handle_ >= 0) ::close(handle_);
}

bool Descriptor::readable_within(Duration wait) const {
  pollfd watched{.fd = handle_, .events = POLLIN, .revents = 0};
  return ::poll(&watched, 1, static_cast<int>(wait / 1ms)) > 0;
}

Result<size_t> Descriptor::read(std::span<std::byte> into) const {
  const ssize_t size = TEMP_FAILURE_RETRY(::read(handle_, into.data(), into.size()));
  if (size < 0) return last_error("read");
  return static_cast<size_t>(size);
}

Result<std::vector<std::byte>> Descriptor::read_at(uint64_t offset, size_t size) const {
  std::vector<std::byte> bytes(size);
  for (size_t done = 0; done < size;) {
    const ssize_t more =
        TEMP_FAILURE_RETRY(::pread(handle_, &bytes[done], size - done, static_cast<off_t>(offset + done)));
    if (more < 0) return last_error("read");
    if (more == 0) return failure("cannot read: it shrank");
    done += static_cast<size_t>(more);
  }
  return bytes;
}

Result<> Descriptor::write(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(handle_, bytes.data(), bytes.size()));
    if (size < 0) return last_error("write");
    bytes = bytes.subspan(static_cast<size_t>(size));
  }
  return {};
}

Result<> Descriptor::write(std::span<const ByteView> pieces) const {
  while (!pieces.empty()) {
    std::vector<iovec> some;
    for (const ByteView piece : pieces.first(std::min<size_t>(pieces.size(), IOV_MAX)))
      some.push_back({const_cast<std::byte*>(piece.data()), piece.size()});  // NOLINT(*-const-cast): it is only read
    const ssize_t size = TEMP_FAILURE_RETRY(::writev(handle_, some.data(), static_cast<int>(some.size())));
    if (size < 0) return last_error("write");
    auto left = static_cast<size_t>(size);
    for (; !pieces.empty() && left >= pieces.front().size(); pieces = pieces.subspan(1)) left -= pieces.front().size();
    if (left == 0) continue;
    if (Result<> rest = write(pieces.front().subspan(left)); !rest) return rest;
    pieces = pieces.subspan(1);
  }
  return {};
}

Result<> Descriptor::write_durably_at(uint64_t offset, ByteView bytes) const {
  if (::lseek(handle_, static_cast<off_t>(offset), SEEK_SET) < 0) return last_error("seek");
  return write(bytes).and_then([this] { return sync(); });
}

Result<> Descriptor::cut_to(uint64_t length) const {
  const auto end = static_cast<off_t>(length);
  const off_t size = ::lseek(handle_, 0, SEEK_END);
  if (size < end) return failure("it has lost its last {} bytes since it was written", end - size);
  if (size > end && (::ftruncate(handle_, end) != 0 || ::lseek(handle_, end, SEEK_SET) < 0)) return last_error("cut");
  return {};
}

Result<> Descriptor::sync() const {
  if (TEMP_FAILURE_RETRY(::fsync(handle_)) != 0) return last_error("sync");
  return {};
}

Result<std::string> read_file(const std::filesystem::path& file) {
  const Descriptor in(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status{};
  if (!in || fstat(in.get(), &status) != 0) return failure("cannot read {}: {}", file.native(), errno_text());
  if (!S_ISREG(status.st_mode) || status.st_size > kMaxSmallFileBytes) {
    return failure("{} is not a small, regular file", file.native());
  }
  // The files of /proc and /sys do not have the sizes that they state.
  constexpr size_t kSlack = 4096;
  std::string text;
  while (std::ssize(text) <= kMaxSmallFileBytes) {
    const size_t done = text.size();
    text.resize(std::max(static_cast<size_t>(status.st_size), done) + kSlack);
    const Result<size_t> size = in.read(std::as_writable_bytes(std::span(text)).subspan(done));
    if (!size) return failure("cannot read {}: {}", file.native(), errno_text());
    text.resize(done + *size);
    if (*size == 0) return text;
  }
  return failure("{} is not a small, regular file", file.native());
}

}  // namespace framealign
