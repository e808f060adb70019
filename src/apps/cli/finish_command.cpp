#include <fmt/ranges.h>

#include "apps/cli/founding.h"
#include "apps/cli/media_subcommands.h"
#include "apps/show/blocks.h"
#include "apps/status/monitor.h"
#include "apps/status/render/render.h"
#include "apps/verdicts/finish_inquiry.h"

namespace framealign::cli {
namespace {

// Even the shortest timeout waits for these.
constexpr Duration kShortestLook = FinishInquiry::kShortestLook;
constexpr Duration kLongestConfirmation = 10s;
constexpr Duration kTimeToKeepClosures = 3s;

struct FinishArguments {
  ClusterOptions cluster;
  double timeout_s = 600;
  std::string show_file;
  FinishTerms terms;
};

// Its gateway reports any mistake in them.
std::vector<std::string> cameras_of(const show::Member& output) {
  std::vector<std::string> cameras;
  if (!output.values.contains("cameras")) return cameras;
  for (const std::string& written : output.values.at("cameras").words) {
    if (const auto spellings = show::fill_in_known(written, output.fillings).and_then(show::spell_out))
      std::ranges::transform(*spellings, std::back_inserter(cameras), &show::Spelling::name);
  }
  return cameras;
}

Result<> expect_show(const std::filesystem::path& file, FinishTerms& terms) {
  return show::read_members(file).map([&](const std::vector<show::Member>& members) {
    const bool is_over = show::has_ended(members);
    for (const show::Member& member : members) {
      const auto run = member.values.find("run");
      if (member.off && member.runner != Runner::agent) continue;
      if (member.runner == Runner::agent) {
        terms.machines.insert(member.fillings.machine.value_or(""));
        if (!member.off || is_over) terms.cameras.insert(member.name());
      } else if (run != member.values.end() && std::ranges::count(run->second.words, kRecordCommand.name) > 0) {
        terms.recordings.insert(member.name());
        terms.recorded[member.name()] = cameras_of(member);
      } else if (run != member.values.end() && std::ranges::count(run->second.words, "library") > 0) {
        terms.unheard_outputs.insert(member.name());
        terms.recorded[member.name()] = cameras_of(member);
      }
    }
  });
}

bool is_worth_waiting(const FinishVerdict& verdict, const Overview& overview, Duration waited, Duration timeout) {
  if (verdict.safety >= Safety::incomplete) return false;
  if (waited < kShortestLook) return true;
  if (verdict.safety == Safety::unknown && overview.now != ClusterTime{} && waited > 2 * kShortestLook) return false;
  return waited < timeout + (verdict.safety == Safety::confirming ? kLongestConfirmation : 0s);
}

std::string_view conclusion_of(Safety safety) {
  if (safety == Safety::safe) return "It is safe to pull the power.";
  if (safety == Safety::incomplete)
    return "NOT safe: frames are lost or may be, and waiting will not help. To go on, give --accept-losses.";
  return safety == Safety::unknown ? "It is unknown whether the power may go:" : "NOT safe yet:";
}

void print_verdict(const FinishVerdict& verdict, const Overview& overview) {
  fmt::print("{}\n", render_gaps(overview));
  for (const std::string& loss : verdict.losses) fmt::print("{}\n", loss);
  if (!verdict.machines.empty()) {
    fmt::print("Machines checked: {}.\nRecordings checked: {}.\n", fmt::join(verdict.machines, ", "),
               verdict.recordings.empty() ? "none" : fmt::format("{}", fmt::join(verdict.recordings, ", ")));
  }
  if (!verdict.unheard_machines.empty() && verdict.safety >= Safety::incomplete) {
    fmt::print("Not heard just now: {}. If one has started again where no node hears it, it may hold frames.\n",
               fmt::join(verdict.unheard_machines, ", "));
  }
  fmt::print("{}\n", conclusion_of(verdict.safety));
  for (const std::string& reason : verdict.awaited) fmt::print("  {}\n", reason);
}

bool may_close(const std::filesystem::path& key_file) {
  const auto is_admins = [](const Key& key) { return key.grant.identity.may(Action::administer); };
  return key_file.empty() || Key::load(key_file).map(is_admins).value_or(false);
}

void close_for_good(RealHost& host, FinishInquiry& inquiry) {
  inquiry.publish_closures();
  host.run_until([&] { return inquiry.closures_are_kept(); }, host.now() + kTimeToKeepClosures);
  if (!inquiry.closures_are_kept()) fmt::print(stderr, "Not every node has noted the verdict, or what you gave up.\n");
}

void pass_on_what_status_misses(const Overview& overview, FinishInquiry& inquiry) {
  std::set<std::string> machines;
  std::set<std::string> recorders;
  for (const MachineStatus& machine : overview.machines) {
    if (machine.vanished) machines.insert(machine.name);
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.vanished && output.report.complete) recorders.insert(output.report.name);
  }
  inquiry.note_silent(std::move(machines), std::move(recorders));
  inquiry.note_absent(machines_that_have_not_run(overview));
}

void expect_what_status_knows(const Overview& overview, FinishTerms& terms) {
  for (const ShowPart& part : overview.roll.parts) {
    if (part.runner != Runner::agent) continue;
    terms.machines.insert(part.machine);
    terms.captured[part.machine] = part.cameras;
  }
  for (const auto* outputs : {&overview.outputs, &overview.earlier_outputs}) {
    for (const OutputStatus& output : *outputs) {
      if (may_be_the_shows_output(terms, output.report.name, output.report.process.key_cameras))
        terms.unheard_outputs.erase(output.report.name);
    }
  }
}

int finish(RealHost& host, const ClusterOptions::Resolved& setup, FinishTerms terms, Duration timeout) {
  const MachineTime began = host.now();
  const bool is_admin = terms.may_close = may_close(setup.host.key_file);
  Monitor monitor(host, setup.nodes);
  Overview overview = monitor.look();
  note_whether_begun(setup, overview);
  expect_what_status_knows(overview, terms);
  FinishInquiry inquiry(host, setup.nodes, std::move(terms));
  pass_on_what_status_misses(overview, inquiry);
  std::set<std::string> told;
  do {
    overview = monitor.look_afresh();
    pass_on_what_status_misses(overview, inquiry);
    for (const std::string& reason : inquiry.verdict().awaited) {
      if (inquiry.verdict().safety != Safety::confirming && told.insert(reason).second)
        fmt::print(stderr, "waiting: {}\n", reason);
    }
  } while (is_worth_waiting(inquiry.verdict(), overview, host.now() - began, timeout));
  const FinishVerdict verdict = inquiry.verdict();
  if (verdict.seal || !verdict.due_closures().empty() || verdict.has_due_dismissals() || !inquiry.closures_are_kept()) {
    if (is_admin) close_for_good(host, inquiry);
    if (!is_admin)
      fmt::print(stderr, "What you gave up counts only this time. With an admin's key it would be closed for good.\n");
  }
  print_verdict(verdict, overview);
  return verdict.safety == Safety::safe ? kSuccess : kFailure;
}

Result<int> run_finish(const FinishArguments& arguments) {
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  FinishTerms terms = arguments.terms;
  arguments.cluster.prefer_admin_key(*setup);
  const Result<> expected = arguments.show_file.empty() ? Result<>() : expect_show(arguments.show_file, terms);
  return expected.and_then([&] { return RealHost::create(setup->host); })
      .map([&](const std::unique_ptr<RealHost>& host) {
        return finish(*host, *setup, terms, from_seconds(arguments.timeout_s));
      });
}

Run configure_finish(CLI::App& app) {
  auto arguments = std::make_shared<FinishArguments>();
  app.add_option("--timeout", arguments->timeout_s, "Give up after this long, and exit 1")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(CLI::Range(0.0, kLongestSeconds).description(""));
  app.add_option(
         "--without", arguments->terms.without,
         "Give up these silent machines, recorders, nodes or cameras. An admin's key closes the first two for good")
      ->type_name("NAME");
  app.add_flag("--accept-losses", arguments->terms.accepts_losses,
               "Say safe though a recording lacks frames that are dropped, expired or lost");
  app.add_option("--show", arguments->show_file, "Also insist on each machine, camera and recording of this show file")
      ->type_name("FILE");
  arguments->cluster.add_to(app, Role::viewer);
  app.footer("Stop the encoders first, and leave agents and recorders running.");
  return [arguments] { return run_finish(*arguments); };
}

const Subcommand kFinish("finish", "After a show, wait until it is safe to pull the power, and list every gap",
                         configure_finish);

}  // namespace
}  // namespace framealign::cli
