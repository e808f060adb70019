#include "apps/cli/subcommand.h"
#include "testbed/check/audit.h"

namespace framealign::cli {
namespace {

struct VerifyOptions {
  std::string folder;
  double reference_error_ms = 0;
  bool json = false;
};

Result<int> verify(const VerifyOptions& options) {
  return verify_record(options.folder, from_ms(options.reference_error_ms)).map([&](const Verdict& verdict) {
    fmt::print("{}", options.json ? verdict.json() + "\n" : verdict.text());
    return verdict.exit_code();
  });
}

const Subcommand kVerify("verify", "Check every promise against a record from drill or sim", [](CLI::App& app) -> Run {
  const auto options = std::make_shared<VerifyOptions>();
  app.add_option("folder", options->folder, "The folder that --record wrote")->required()->type_name("FOLDER");
  app.add_option("--reference-error-ms", options->reference_error_ms,
                 "For a record merged from separate machines: the most that their true clocks disagreed by")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_flag("--json", options->json, "Print the verdict as JSON");
  return [options] { return verify(*options); };
});

}  // namespace
}  // namespace framealign::cli
