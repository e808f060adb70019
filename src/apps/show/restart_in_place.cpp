#include "apps/show/restart_in_place.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace framealign::show {
namespace {

constexpr std::string_view kKeptOption = "--kept-show";

// With its links unresolved, since an upgrade may point them elsewhere.
const char* path_it_was_started_by() {
  return reinterpret_cast<const char*>(::getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
}

void close_at_next_exec(const KeptShow& kept) {
  for (const auto& [task, pipe, keeper, command, encoder] : kept.cameras) {
    for (const int each :
         {pipe, keeper.input, keeper.errors, command.input, command.errors, encoder.input, encoder.errors})
      ::fcntl(each, F_SETFD, FD_CLOEXEC);
  }
}

}  // namespace

void RestartInPlace::add_to(CLI::App& app) { app.add_option(std::string(kKeptOption), descriptor_)->group(""); }

Result<KeptShow> RestartInPlace::take_kept() const {
  if (descriptor_ < 0) return KeptShow{};
  const Descriptor file(descriptor_);
  const auto bytes = file.read_at(0, static_cast<size_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0)));
  const std::optional<KeptShow> kept = bytes ? wire::decode<KeptShow>(*bytes) : std::nullopt;
  if (!kept) return failure("cannot take over the last agent's cameras; start the agent afresh");
  close_at_next_exec(*kept);
  return *kept;
}

Result<> RestartInPlace::check_program() {
  if (::access(path_it_was_started_by(), X_OK) == 0) return {};
  return failure("cannot run {}: {}", path_it_was_started_by(), errno_text());
}

Result<int> RestartInPlace::restart(const KeptShow& kept) {
  const Descriptor file(::memfd_create("kept-show", 0));
  if (auto written = file.write(wire::encode(kept)); !written) return tl::unexpected(written.error());
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) {
    if (!word.starts_with(kKeptOption)) words.push_back(word);
  }
  command_line.close();
  words.push_back(fmt::format("{}={}", kKeptOption, file.get()));
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  // Either would end the next program while it is being loaded.
  for (const int signal : {SIGHUP, SIGUSR2}) std::signal(signal, SIG_IGN);
  ::execv(path_it_was_started_by(), arguments.data());
  return failure("cannot run {}: {}", path_it_was_started_by(), errno_text());
}

}  // namespace framealign::show
