#include "platform/io/names.h"

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <map>

namespace framealign::io {
namespace {

using Resolver = asio::ip::tcp::resolver;

constexpr Duration kAnswerLifetime = 2s;
constexpr size_t kMaxNames = 1024;

Result<IpAddresses> addresses_in(const Resolver::results_type& results, const std::string& host,
                                 asio::error_code error) {
  if (error || results.empty()) return failure("cannot find the host \"{}\": {}", host, error.message());
  IpAddresses addresses;
  for (const auto& result : results) addresses.push_back(result.endpoint().address());
  std::ranges::sort(addresses);  // IPv4 sorts first
  return addresses;
}

// Asio keeps one for each loop.
class Directory final : public asio::execution_context::service {
 public:
  struct Name {
    Result<IpAddresses> addresses = failure("not looked up");
    MachineTime expiry = MachineTime::min();
    bool looking = false;
    std::vector<std::function<void(Result<IpAddresses>)>> waiting;
  };

  static inline asio::execution_context::id id;
  explicit Directory(asio::execution_context& context) : service(context) {}

  // It starts a look-up if the last answer is old.
  Name& consult(Loop& loop, const std::string& host) {
    if (names_.size() >= kMaxNames && !names_.contains(host)) {
      std::erase_if(names_, [](const auto& entry) { return !entry.second.looking; });
    }
    Name& name = names_[host];
    if (loop.now() < name.expiry || std::exchange(name.looking, true)) return name;
    const auto resolver = std::make_shared<Resolver>(loop.context());
    resolver->async_resolve(
        host, "0", Resolver::numeric_service,
        [&loop, &name, resolver, host](asio::error_code error, const Resolver::results_type& results) {
          settle(loop, name, addresses_in(results, host, error));
        });
    return name;
  }

 private:
  static void settle(Loop& loop, Name& name, Result<IpAddresses> found) {
    if (found || !name.addresses) name.addresses = std::move(found);
    name.looking = false;
    name.expiry = loop.now() + kAnswerLifetime;
    for (auto& done : std::exchange(name.waiting, {})) {
      loop.defer([done = std::move(done), addresses = name.addresses] { done(addresses); });
    }
  }

  void shutdown() override {}

  std::map<std::string, Name> names_;
};

Directory::Name& consult(Loop& loop, const std::string& host) {
  return asio::use_service<Directory>(static_cast<asio::execution_context&>(loop.context())).consult(loop, host);
}

}  // namespace

std::optional<asio::ip::address> numeric_address(const std::string& host) {
  asio::error_code error;
  const auto address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

Result<IpAddresses> resolve_now(const std::string& host) {
  asio::io_context context;
  asio::error_code error;
  const auto results = Resolver(context).resolve(host, "0", Resolver::passive, error);
  return addresses_in(results, host, error);
}

std::optional<IpAddresses> known_addresses(Loop& loop, const std::string& host) {
  if (const auto address = numeric_address(host)) return IpAddresses{*address};
  const Result<IpAddresses>& addresses = consult(loop, host).addresses;
  return addresses ? std::optional(*addresses) : std::nullopt;
}

void resolve(Loop& loop, const std::string& host, std::function<void(Result<IpAddresses>)> done) {
  if (const auto addresses = known_addresses(loop, host)) {
    loop.defer([done = std::move(done), addresses] { done(*addresses); });
  } else if (Directory::Name& name = consult(loop, host); name.looking) {
    name.waiting.push_back(std::move(done));
  } else {
    loop.defer([done = std::move(done), failed = name.addresses] { done(failed); });
  }
}

}  // namespace framealign::io
