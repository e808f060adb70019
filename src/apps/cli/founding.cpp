#include "apps/cli/founding.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "apps/status/survey/order.h"
#include "platform/access/files.h"
#include "platform/io/file_identity.h"

namespace framealign::cli {
namespace {

constexpr Duration kElectionWithin = 15s;

// Empty where the file system cannot tell a file from its copy.
std::string text_for(const std::filesystem::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const uint64_t identity = io::identity_of(opened.get());
  if (identity == 0) return {};
  return fmt::format("# These keys have had no cluster yet. A copy of this file says nothing.\n{:x}\n", identity);
}

}  // namespace

FoundingPermit FoundingPermit::beside(const std::filesystem::path& key_file) {
  return key_file.empty() ? FoundingPermit() : FoundingPermit(key_file.parent_path());
}

Result<> FoundingPermit::write() const {
  return write_private_file(file_, "", IfExists::replace).and_then([&]() -> Result<> {
    // In place, since it names its own inode.
    if (std::ofstream(file_) << text_for(file_) << std::flush) return {};
    return failure("cannot write {}", file_.string());
  });
}

bool FoundingPermit::is_valid() const {
  const std::string text = read_file(file_).value_or("");
  return !text.empty() && text == text_for(file_) && ::access((file_.parent_path() / ".").c_str(), W_OK) == 0;
}

Result<> FoundingPermit::spend() const {
  std::error_code error;
  std::filesystem::remove(file_, error);
  if (error) return failure("cannot delete {}, so do that yourself: {}", file_.string(), error.message());
  return sync_folder_of(file_);
}

Result<> allow_founding(RealHost& host, const Overview& overview, const FoundingPermit& permit) {
  Result<> outcome = permit.is_valid() ? permit.spend() : Result<>();
  for (const NodeStatus& node : overview.nodes) {
    if (!outcome || !node.seat || node.state == NodeState::down) continue;
    if (const Result<> told = give_order(host, node.address_to_call(), CommandKind::begin); !told)
      outcome = failure("{}: {}", node.name, told.error());
  }
  return outcome;
}

bool can_be_judged(const Overview& overview) {
  return overview.era != 0 || (overview.seats() > 0 && overview.seats_answering() == overview.seats());
}

Result<> begin_cluster(RealHost& host, Monitor& monitor, const Overview& overview, const FoundingPermit& permit) {
  if (overview.era != 0) return permit.is_valid() ? permit.spend() : Result<>();
  return allow_founding(host, overview, permit).and_then([&]() -> Result<> {
    const MachineTime deadline = host.now() + kElectionWithin;
    while (monitor.look().conductor.empty()) {
      if (host.now() > deadline) return failure("the seats have chosen no conductor; see `framealign status`");
    }
    return {};
  });
}

Result<> begin_if_new(const ClusterOptions& cluster) {
  Result<ClusterOptions::Resolved> setup = cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  cluster.prefer_admin_key(*setup);
  const std::filesystem::path& key_file = setup->host.key_file;
  const auto permit = FoundingPermit::beside(key_file);
  if (key_file != setup->settings.keys.admin || !permit.is_valid()) return {};
  return RealHost::create(setup->host).and_then([&](const std::unique_ptr<RealHost>& host) {
    Monitor monitor(*host, setup->nodes);
    const Overview overview = monitor.look();
    return can_be_judged(overview) ? begin_cluster(*host, monitor, overview, permit) : Result<>();
  });
}

}  // namespace framealign::cli
