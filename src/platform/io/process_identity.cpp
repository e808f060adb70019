#include "platform/io/process_identity.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <map>
#include <string>

#include "base/core/bytes.h"
#include "platform/access/files.h"

namespace framealign::io {
namespace {

constexpr int kPidBits = 32;

std::string text_in(const std::filesystem::path& file) { return read_file(file).value_or(""); }

struct Card {
  std::string address;
  std::filesystem::path folder;
};

// Machines that were cloned from one image can share all else, so one that sees no card, as in a container, has no id.
Card card_with_least_address(const std::filesystem::path& root) {
  std::map<std::string, std::filesystem::path> cards;
  std::error_code error;
  for (std::filesystem::directory_iterator card(root / "sys/class/net", error), end; !error && card != end;
       card.increment(error)) {
    std::error_code ignored;
    if (std::filesystem::exists(card->path() / "device", ignored)) cards[text_in(card->path() / "address")] = *card;
  }
  return cards.empty() ? Card{} : Card{cards.begin()->first, cards.begin()->second};
}

// Its maker gave it that address, and no software has changed it.
bool has_a_burnt_in_address(const Card& card) {
  constexpr std::string_view kOfAMaker = "048c";  // the second digit, without the bits for local and group addresses
  return card.address.size() > 1 && kOfAMaker.find(card.address[1]) != std::string_view::npos &&
         text_in(card.folder / "addr_assign_type").starts_with('0');
}

// Only one machine runs under such an id, and one that is made from its image gets another. Empty anywhere else.
std::string cloud_instance(const std::filesystem::path& root) {
  const std::filesystem::path board = root / "sys/class/dmi/id";
  const std::string tag = text_in(board / "board_asset_tag");
  return text_in(board / "sys_vendor") == "Amazon EC2\n" && tag.starts_with("i-") ? tag : "";
}

// Only x86 lists a hypervisor among the processor's flags. On other boards, the firmware gives a serial number, which
// a guest's made-up device tree lacks.
bool is_bare_metal(const std::filesystem::path& root) {
  const std::string processors = text_in(root / "proc/cpuinfo");
  if (processors.find("\nflags") != std::string::npos) return processors.find(" hypervisor") == std::string::npos;
  const std::filesystem::path tree = root / "sys/firmware/devicetree/base";
  std::error_code error;
  return !text_in(tree / "serial-number").empty() && !std::filesystem::exists(tree / "hypervisor", error);
}

// A pid means something only within it.
uint64_t pid_namespace() {
  struct stat facts{};
  return ::stat("/proc/self/ns/pid", &facts) == 0 ? static_cast<uint32_t>(facts.st_ino) : 0;
}

uint64_t id_of(pid_t pid) {
  const uint64_t space = pid_namespace();
  return space == 0 || pid <= 0 ? 0 : (space << kPidBits) | static_cast<uint32_t>(pid);
}

}  // namespace

uint64_t machine_id(const std::filesystem::path& root) {
  const std::string hardware = card_with_least_address(root).address + cloud_instance(root);
  const std::string names = text_in(root / "etc/machine-id") + text_in(root / "proc/sys/kernel/hostname");
  return hardware.empty() ? 0 : hash_of(bytes_of(hardware + names)) | 1;
}

// A hypervisor makes up its guests' cards.
bool may_have_twins(const std::filesystem::path& root) {
  if (!cloud_instance(root).empty()) return false;
  return !is_bare_metal(root) || !has_a_burnt_in_address(card_with_least_address(root));
}

uint64_t process_id() { return id_of(::getpid()); }

uint64_t process_id_of_peer(int local_socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(local_socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? id_of(peer.pid) : 0;
}

bool has_ended(uint64_t process) {
  const auto pid = static_cast<pid_t>(static_cast<uint32_t>(process));
  const uint64_t space = process >> kPidBits;
  return pid > 0 && space != 0 && space == pid_namespace() && ::kill(pid, 0) != 0 && errno == ESRCH;
}

}  // namespace framealign::io
