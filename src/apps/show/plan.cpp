#include "apps/show/plan.h"

#include <algorithm>
#include <map>

#include "apps/settings/resolve.h"

namespace framealign::show {

ShowRoll Plan::roll() const {
  std::map<std::pair<std::string, Runner>, uint32_t> digests;
  for (const Task& task : tasks) {
    // Viewers see the digest, so it must not let them test guesses at a password.
    std::string text = task.name + '\n' + task.command + '\n' + without_secrets(task.encoder);
    for (const std::string& word : task.words) text += '\n' + without_secrets(word);
    digests[{task.machine, task.runner}] += static_cast<uint32_t>(hash_of(bytes_of(text)));
  }
  ShowRoll roll{modified};
  for (const auto& [part, digest] : digests) roll.parts.push_back({part.first, part.second, digest});
  return roll;
}

std::string_view block_name(Runner runner) { return runner == Runner::agent ? "camera" : "output"; }

std::filesystem::path camera_pipe(const Address& agent_socket, const std::string& camera) {
  return std::filesystem::absolute(agent_socket.host).parent_path() / "cameras" / (folder_name_for(camera) + ".ts");
}

std::string without_secrets(std::string_view text) {
  constexpr std::string_view kAfterScheme = "://";
  std::string safe;
  for (size_t found = text.find(kAfterScheme); found != std::string_view::npos; found = text.find(kAfterScheme)) {
    safe += text.substr(0, found + kAfterScheme.size());
    text.remove_prefix(found + kAfterScheme.size());
    std::string_view url = text.substr(0, text.find(' '));
    text.remove_prefix(url.size());
    // An at sign may end a login or be part of a secret in the query, and a login may hold a question mark.
    const size_t at = url.rfind('@');
    if (at != std::string_view::npos) url.remove_prefix(url.find('?') < at ? url.size() : at + 1);
    safe += url.substr(0, url.find_first_of("/?#"));
  }
  return safe += text;
}

}  // namespace framealign::show
