#include "media/out/record/patient_store.h"

#include <csignal>

namespace framealign::media {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kPatienceAfterASignal = 15s;  // a second signal ends it at once

}  // namespace

Result<std::unique_ptr<PatientStore>> PatientStore::around(const Result<std::shared_ptr<ObjectStore>>& store,
                                                           const Logger& logger) {
  if (!store) return tl::unexpected(store.error());
  return RealHost::create({.logger = logger}).map([&](std::unique_ptr<RealHost>&& host) {
    return std::make_unique<PatientStore>(*store, std::move(host));
  });
}

PatientStore::PatientStore(std::shared_ptr<ObjectStore> store, std::unique_ptr<RealHost> host)
    : store_(std::move(store)),
      host_(std::move(host)),
      signals_(host_->watch_signals({SIGINT, SIGTERM}, [this](int /*signal*/) {
        gives_up_at_ = host_->now() + (gives_up_at_ == MachineTime::max() ? kPatienceAfterASignal : 0s);
      })) {}

template <class Call>
auto PatientStore::insist(const Call& call) {
  decltype(call()) outcome = given_up_for_.empty() ? call() : tl::unexpected(given_up_for_);
  if (outcome || !given_up_for_.empty()) return outcome;
  if (is_patient_)
    host_->log(Severity::error, outcome.error() + ". It is tried again, and the nodes keep the frames meanwhile");
  while (!outcome && is_patient_) {
    host_->run_until(host_->now() + kRetryInterval);
    if (host_->now() >= gives_up_at_) break;
    outcome = call();
  }
  if (outcome) {
    host_->log(Severity::info, place_of("") + " answers again");
  } else {
    given_up_for_ = outcome.error() + (is_patient_ ? "; repeat the command to get the rest" : "");
    outcome = tl::unexpected(given_up_for_);
  }
  return outcome;
}

Result<ObjectStore::Contents> PatientStore::read(const std::string& name, uint64_t offset, size_t most_bytes) {
  return insist([&] { return store_->read(name, offset, most_bytes); });
}

Result<bool> PatientStore::create(const std::string& name, std::span<const ByteView> pieces) {
  return insist([&] { return store_->create(name, pieces); });
}

Result<> PatientStore::replace(const std::string& name, ByteView contents) {
  return insist([&] { return store_->replace(name, contents); });
}

Result<> PatientStore::remove(const std::string& name) {
  return insist([&] { return store_->remove(name); });
}

}  // namespace framealign::media
