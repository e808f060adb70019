#pragma once

#include "base/core/object_store.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Once it is told to, it repeats each call until that succeeds, or a signal has ended its patience. For one thread.
class PatientStore final : public ObjectStore {
 public:
  static Result<std::unique_ptr<PatientStore>> around(const Result<std::shared_ptr<ObjectStore>>& store,
                                                      const Logger& logger);
  PatientStore(std::shared_ptr<ObjectStore> store, std::unique_ptr<RealHost> host);

  void be_patient() { is_patient_ = true; }

  Result<Contents> read(const std::string& name, uint64_t offset, size_t most_bytes) override;
  Result<bool> create(const std::string& name, std::span<const ByteView> pieces) override;
  Result<> replace(const std::string& name, ByteView contents) override;
  Result<> remove(const std::string& name) override;
  std::string place_of(const std::string& name) const override { return store_->place_of(name); }

 private:
  template <class Call>
  auto insist(const Call& call);

  std::shared_ptr<ObjectStore> store_;
  std::unique_ptr<RealHost> host_;  // its own, since its caller's loop must not run in the middle of a checkpoint
  std::unique_ptr<WatchHandle> signals_;
  bool is_patient_ = false;
  MachineTime gives_up_at_ = MachineTime::max();
  std::string given_up_for_;  // after which every call fails, so that nothing counts on one that did
};

}  // namespace framealign::media
