#pragma once

#include "playout/archive/index_reader.h"

namespace framealign {

// Brings a copy of an archive up to date, while its writer may be adding to it. The copy is a whole archive after each
// write, and its own root says how far it has come, so nothing else need be remembered. Its calls block.
class ArchiveCopy {
 public:
  static constexpr uint64_t kPacksInAStep = archive::kFanOut;

  ArchiveCopy(ObjectStore& from, ObjectStore& to, archive::OnDamage on_damage)
      : from_(from), to_(to), on_damage_(std::move(on_damage)) {}

  // Copies some packs, and gives how many are left. It is empty if there is no archive yet. Call it again after a
  // failure.
  Result<std::optional<uint64_t>> step();

 private:
  Result<> claim(const archive::Context& context);
  Result<archive::Root> find_place(archive::IndexReader& original, const archive::Context& context,
                                   const archive::Root& root);
  Result<> copy_some(archive::IndexReader& original, const archive::Context& context, uint64_t packs,
                     archive::Root& copied);
  Result<> copy_pack(archive::IndexReader& original, archive::Root& copied);
  Result<> copy_frames(archive::IndexReader& original, archive::Part pack);
  Result<> write_context(const archive::Context& context);
  tl::unexpected<std::string> refusal() const;

  ObjectStore& from_;
  ObjectStore& to_;
  archive::OnDamage on_damage_;
  std::optional<archive::Root> copied_;  // the copy's root, unless a write has failed since
  std::vector<std::byte> copied_context_;
};

}  // namespace framealign
