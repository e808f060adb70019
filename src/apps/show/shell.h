#pragma once

#include "apps/show/child.h"

namespace framealign::show {

// All that a show file's runner does to its machine, but for cameras' pipes. The simulator has one too.
class Shell {
 public:
  virtual ~Shell() = default;
  virtual Host& host() = 0;
  virtual Result<std::unique_ptr<Child>> start(const Child::Options& options) = 0;
  virtual std::unique_ptr<Child> adopt(const Child::Kept& kept, Child::OnLine on_line) = 0;  // null if there is none

  // Of the runner's own files, which only it may read. A crash leaves the old one or the new one.
  virtual Result<std::string> read(const std::filesystem::path& file) const = 0;
  virtual Result<> write(const std::filesystem::path& file, std::string_view text) = 0;
  virtual bool remove(const std::filesystem::path& file) = 0;  // false if there was none

  virtual bool exists(const std::filesystem::path& file) const = 0;                      // false too if it cannot tell
  virtual std::filesystem::path canonical(const std::filesystem::path& path) const = 0;  // which need not exist
};

class RealShell final : public Shell {
 public:
  explicit RealShell(RealHost& host) : host_(host) {}

  Host& host() override { return host_; }
  Result<std::unique_ptr<Child>> start(const Child::Options& options) override;
  std::unique_ptr<Child> adopt(const Child::Kept& kept, Child::OnLine on_line) override;
  Result<std::string> read(const std::filesystem::path& file) const override;
  Result<> write(const std::filesystem::path& file, std::string_view text) override;
  bool remove(const std::filesystem::path& file) override;
  bool exists(const std::filesystem::path& file) const override;
  std::filesystem::path canonical(const std::filesystem::path& path) const override;

 private:
  RealHost& host_;
};

}  // namespace framealign::show
