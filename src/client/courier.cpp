#include "client/courier.h"

#include <csignal>
#include <system_error>

namespace framealign {

void Courier::dispatch() noexcept {
  if (!publisher_->has_unsent_bytes()) return;
  // The program's signals are for its own threads.
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      publisher_->host().run_until([&] { return stop.stop_requested() || !publisher_->has_unsent_bytes(); });
    });
  } catch (const std::system_error& error) {
    publisher_->host().log(Severity::warning, fmt::format("a frame waits for the next call: {}", error.what()));
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void Courier::recall() {
  if (!thread_.joinable()) return;
  thread_.request_stop();
  publisher_->host().post([] {});
  thread_.join();
}

}  // namespace framealign
