#pragma once

#include "cluster/links/member_links.h"
#include "playout/output/frame_finder.h"

namespace framealign {

// A FrameFinder with links of its own, for an output that has no other use for a store's live side.
class FrameLookup {
 public:
  FrameLookup(Host& host, const std::string& name, const View& view);

  void find(const Camera* camera, RunId run, uint64_t seq, FrameFinder::Done done) {
    finder_.find(camera, run, seq, std::move(done));
  }
  void maintain(MachineTime now);  // call it a few times a second

 private:
  class Asker final : public NodeLink {
   public:
    Asker(Host& host, const Address& address, const Hello& hello, FrameFinder& finder)
        : NodeLink(host, address, hello), finder_(finder) {}

   private:
    void on_up() override {}
    Result<> handle(Message& message) override;
    FrameFinder& finder_;
  };

  const View& view_;
  Hello hello_;
  FrameFinder finder_;
  MemberLinks<Asker> links_;
};

}  // namespace framealign
