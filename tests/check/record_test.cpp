#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "check/ideal_show.h"

namespace framealign {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;

class Record : public testing::Test {
 protected:
  Record() {
    show.replace_with_gap(0, 1, 100, 119, GapReason::slow_output);
    show.group(0, 100).rows.push_back({.kind = RowKind::late, .camera = 1});
    show.groups[0].back().rows.push_back(
        {RowKind::gap, GapReason::late, 1, IdealShow::kRun, 180, OutputRow::kToEndOfRun});
    show.captured(0, 1).saved = false;
    verdict = show.judge(folder);
  }
  ~Record() override { std::filesystem::remove_all(folder); }

  std::vector<std::string> lines_of(const std::string& name) const {
    std::vector<std::string> lines;
    std::ifstream file(folder / name);
    for (std::string line; std::getline(file, line);) lines.push_back(line);
    return lines;
  }
  void append(const std::string& name, std::string_view text) const {
    std::ofstream(folder / name, std::ios::app) << text;
  }

  IdealShow show{R"(duration_s = 3
    machines = [{cameras = 2, b_frames = 2, keyframes_together = true}]
    outputs = [{name = 'wall, "left"'}, {mode = "complete"}]
    events = [{at_s = 1, do = "kill", target = "node:2"}])"};
  std::filesystem::path folder = fmt::format("{}record-{}", testing::TempDir(), getpid());
  Verdict verdict;
};

TEST_F(Record, HasTheDocumentedColumns) {
  const auto captured = lines_of("captured-0.csv");
  EXPECT_EQ(captured.at(0), "camera,run,seq,true_ns,key,bytes,hash,handed_ns,acked_ns");
  EXPECT_EQ(captured.size(), 1 + show.frames.size());
  EXPECT_THAT(captured, testing::Contains(MatchesRegex("0,7,0,[0-9]+,1,100,18446744073709551615,[0-9]+,[0-9]+")));
  EXPECT_THAT(captured, testing::Contains(MatchesRegex("0,7,1,[0-9]+,0,100,[0-9]+,[0-9]+,-1")));

  const auto output = lines_of("output-0.csv");
  EXPECT_EQ(output.at(0), "kind,group,instant_ns,due_ns,received_ns,camera,run,seq,last_seq,hash,reason");
  for (const char* row : {"add,0(,[0-9]+){3},1,-1,-1,-1,-1,", "frame,5(,[0-9]+){3},0,7,5,-1,[0-9]+,",
                          "late,100(,[0-9]+){3},1,-1,-1,-1,-1,", "gap,119(,[0-9]+){3},1,7,100,119,-1,slow_output",
                          "gap,180(,[0-9]+){3},1,7,180,-1,-1,late", "drop,180(,[0-9]+){3},0,-1,-1,-1,-1,"}) {
    EXPECT_THAT(output, testing::Contains(MatchesRegex(row)));
  }
}

TEST_F(Record, DescribesTheRun) {
  const auto run = nlohmann::json::parse(std::ifstream(folder / "run.json"));
  EXPECT_EQ(run["end_ns"], to_ns(IdealShow::kStart + 3s));
  EXPECT_EQ(run["outputs"][0]["name"], "wall, \"left\"");
  EXPECT_EQ(run["outputs"][0]["delay_ms"], 1400);
  EXPECT_EQ(run["outputs"][1]["delay_ms"], -1);
  EXPECT_EQ(run["cameras"][1]["fps"], "60");
  EXPECT_EQ(run["events"][0],
            (nlohmann::json{
                {"do", "kill"}, {"target", "node:2"}, {"from_ns", to_ns(IdealShow::kStart + 1s)}, {"until_ns", -1}}));
}

TEST_F(Record, GivesTheSameVerdictWhenReadBack) {
  EXPECT_EQ(verdict.count(Breach::withheld), 20U);
  EXPECT_EQ(verify_record(folder).value().json(), verdict.json());
}

TEST_F(Record, ReplacesAnEarlierOne) {
  append("output-9.csv", "stale");
  append("notes.txt", "mine");
  show.judge(folder);
  EXPECT_EQ(verify_record(folder).value().json(), verdict.json());
  EXPECT_FALSE(std::filesystem::exists(folder / "output-9.csv"));
  EXPECT_TRUE(std::filesystem::exists(folder / "notes.txt"));
}

TEST_F(Record, AllowsForAStatedReferenceError) {
  show.captured(1, 20).row.captured -= 9ms;
  show.judge(folder);
  EXPECT_EQ(verify_record(folder).value().count(Breach::misaligned), 2U);
  EXPECT_EQ(verify_record(folder, 1ms).value().count(Breach::misaligned), 0U);
}

TEST_F(Record, NamesTheLineOfADamagedRow) {
  const size_t line = lines_of("output-1.csv").size() + 1;
  append("output-1.csv", "frame,900,1,1,1,2,7,0,-1,5,\n");
  EXPECT_THAT(verify_record(folder).error(), HasSubstr(fmt::format("output-1.csv:{}: camera cannot be \"2\"", line)));
  append("captured-0.csv", "0,7,");
  std::filesystem::remove(folder / "output-1.csv");
  EXPECT_THAT(verify_record(folder).error(), HasSubstr("cannot read"));
  append("run.json", "}");
  EXPECT_THAT(verify_record(folder).error(), HasSubstr("run.json: "));
}

TEST_F(Record, RefusesAFolderThatCannotBeMade) {
  EXPECT_THAT(Audit::open(show.plan, IdealShow::kStart, folder / "run.json" / "x").error(), HasSubstr("cannot write"));
}

}  // namespace
}  // namespace framealign
