#include "base/toml_reader/table_reader.h"

#include <gmock/gmock.h>

namespace framealign {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct Values {
  bool flag = false;
  int count = 7;
  std::optional<double> rate;
  NumberRange range;
  std::string name;
  std::vector<std::string> list;
};

Result<Values> read(std::string_view text) {
  Values values;
  const auto visit = [&](TableReader& top) {
    top.read("flag", values.flag);
    top.read("name", values.name);
    top.read("list", values.list);
    top.table("inner", [&](TableReader& inner) {
      inner.require("count");
      inner.read("count", values.count, 1, 10);
      inner.read("rate", values.rate, 0, 1);
      inner.read("range", values.range, -5, 5);
    });
  };
  return read_toml(text, "x.toml", visit).map([&] { return values; });
}

std::string error_of(std::string_view text) {
  const Result<Values> values = read(text);
  return values ? "no error" : values.error();
}

TEST(TableReader, LeavesAbsentKeysAlone) {
  const Values values = read("flag = true").value();
  EXPECT_TRUE(values.flag);
  EXPECT_EQ(values.count, 7);
  EXPECT_FALSE(values.rate);
}

TEST(TableReader, ReadsAFileSavedOnWindows) {
  const Values values =
      read("\xEF\xBB\xBFlist = ['a']\r\n[inner]\r\ncount = 2\r\nrate = 1\r\nrange = [-1, 2.5]\r\n").value();
  EXPECT_THAT(values.list, testing::ElementsAre("a"));
  EXPECT_EQ(values.rate, 1.0);
  EXPECT_EQ(values.range, (NumberRange{-1, 2.5}));
}

TEST(TableReader, SaysWhatToDoAboutUtf16) {
  EXPECT_THAT(error_of(std::string_view("\xFF\xFEx\0=\0", 6)), HasSubstr("save it again as UTF-8"));
}

TEST(TableReader, NamesTheKeyAndLineOfABadValue) {
  EXPECT_THAT(error_of("\nflag = 1"), StartsWith("x.toml:2: flag: "));
  EXPECT_THAT(error_of("name = 3"), StartsWith("x.toml:1: name: "));
  EXPECT_THAT(error_of("list = ['a', 1]"), StartsWith("x.toml:1: list: "));
  EXPECT_THAT(error_of("[[inner]]"), StartsWith("x.toml:1: inner: "));
  for (const std::string value : {"0", "11", "1.5", "'2'", "true"}) {
    EXPECT_THAT(error_of("[inner]\ncount = " + value), StartsWith("x.toml:2: inner.count: ")) << value;
  }
  for (const std::string value : {"nan", "inf", "[]", "[1]", "[2, 1]", "[1, 6]", "[1, 2, 3]", "[1, 'a']"}) {
    EXPECT_THAT(error_of("[inner]\ncount = 1\nrange = " + value), StartsWith("x.toml:3: inner.range: ")) << value;
  }
}

TEST(TableReader, BlamesAMisspeltKeyRatherThanTheMissingOne) {
  EXPECT_THAT(error_of("[inner]\n\ncuont = 1"), StartsWith("x.toml:3: inner.cuont: unknown key"));
  EXPECT_THAT(error_of("\n[inner]"), StartsWith("x.toml:2: inner.count: is missing"));
}

TEST(TableReader, NamesTheLineOfASyntaxError) { EXPECT_THAT(error_of("\n\nflag = "), StartsWith("x.toml:3: ")); }

TEST(TableReader, RefusesWhatIsNotAFile) {
  for (const char* path : {"/", "/no/such/file.toml"}) {
    EXPECT_THAT(read_toml_file(path, [](TableReader&) {}).error(), StartsWith("cannot read "));
  }
}

TEST(TableReader, ReadsBackWhatItQuotes) {
  const std::string name = "a \"b\" \\ 'c'\n\xC3\xA9";
  EXPECT_EQ(read("name = " + toml_string(name)).value().name, name);
}

TEST(TableReader, AKeyOfVeryManyPartsIsAnErrorWhereverItStands) {
  for (const std::string part : {"a.", "1 . ", R"("=,#\"".)", R"('\'.)"}) {
    std::string key;
    for (int count = 0; count < 100'000; ++count) key += part;
    key += "z";
    for (const std::string& text : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = { " + key + " = 1 }",
                                    R"(x = ["""a"""", { )" + key + " = 1 }]"}) {
      EXPECT_THAT(read("# it's\n" + text).error(), HasSubstr(":2: a key has at most 8 dotted parts"));
    }
  }
}

TEST(TableReader, DotsInTextAndCommentsAreNotPartsOfAKey) {
  const std::string dots(50, '.');
  EXPECT_EQ(read(fmt::format("#{0}\nname = \"\"\"\n\"{0}\"\"\"\nlist = ['{0}', \"\\\"{0}\"]", dots)).value().name,
            '"' + dots);
}

}  // namespace
}  // namespace framealign
