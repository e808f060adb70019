#include "apps/show/last_words.h"

#include <algorithm>

namespace framealign::show {
namespace {

HoldId id_of(const LastWord& word) { return word.hold.id; }

}  // namespace

bool LastWord::outdates(const Hold& copy) const {
  return copy.version != 0 && copy.version < hold.version &&
         std::max({copy.from, copy.written_through, copy.heard_through}) <= read_at;
}

LastWords::Prompter::Prompter(LastWords& owner, const Address& address)
    : NodeLink(owner.shell_.host(), address, owner.hello_), owner_(owner) {}

void LastWords::Prompter::on_up() {
  unanswered_.clear();
  std::ranges::transform(owner_.words_, std::back_inserter(unanswered_), id_of);
  ask_next();
}

void LastWords::Prompter::ask_next() {
  if (!unanswered_.empty()) send(AskHold{.id = unanswered_.back()});
}

Result<> LastWords::Prompter::handle(Message& message) {
  return wire::dispatch<HoldAnswer, HoldReceipt>(message, [this]<class T>(const T& body) -> Result<> {
    if (unanswered_.empty()) return failure("it answers what nobody has asked");
    if constexpr (std::is_same_v<T, HoldAnswer>) {
      const auto word = std::ranges::find(owner_.words_, unanswered_.back(), id_of);
      if (word != owner_.words_.end() && word->outdates(body.hold)) {
        send(PutHold{.hold = word->hold, .by_proxy = true});
      } else {
        unanswered_.pop_back();
        ask_next();
      }
      return {};
    } else {
      if (!body.refusal.empty()) {
        host().log(Severity::warning, describe("it will not hear again that a recording has ended: " + body.refusal));
        owner_.forget(body.id);
      }
      return failure("each hold needs a link of its own");  // the next connection goes on with the rest
    }
  });
}

LastWords::LastWords(Shell& shell, std::filesystem::path file, Hello hello)
    : shell_(shell), file_(std::move(file)), hello_(std::move(hello)) {
  hello_.purpose = Purpose::control;
}

void LastWords::load() {
  const std::string saved = shell_.read(file_).value_or("");
  words_ = wire::decode<std::vector<LastWord>>(bytes_of(saved)).value_or(std::vector<LastWord>());
  std::erase_if(words_, [](const LastWord& word) { return !word.hold.check(); });
}

void LastWords::keep(LastWord word) {
  std::erase_if(words_, [&](const LastWord& each) { return id_of(each) == id_of(word); });
  words_.push_back(std::move(word));
  while (words_.size() > kMost || wire::encoded_size(words_) > kMostBytes) words_.erase(words_.begin());
  prompters_.reset();  // a node may have returned since it was read
  save();
}

void LastWords::forget(HoldId id) {
  if (std::erase_if(words_, [&](const LastWord& each) { return id_of(each) == id; }) > 0) save();
}

void LastWords::save() {
  if (const Result<> saved = shell_.write(file_, text_of(wire::encode(words_))); !saved)
    shell_.host().log(Severity::warning, "cannot note which recordings have ended: " + saved.error());
}

void LastWords::maintain(const View& view) {
  if (words_.empty()) return prompters_.reset();
  if (!prompters_)
    prompters_.emplace([this](const Address& address) { return std::make_unique<Prompter>(*this, address); });
  prompters_->follow(view);
  for (const Member& member : view.members) prompters_->to(member);
  prompters_->maintain(shell_.host().now());
}

}  // namespace framealign::show
