// Measures one store on a real file:
//   store_bench write FILE GB SECONDS BUSY_MS   how fast it saves, while its loop is busy for that long in each turn
//   store_bench fill FILE CAMERAS HOURS         makes a long history of 8 Mbps cameras, with holes for the payloads
//   store_bench start FILE                      how soon it takes frames and serves that history, and in what memory
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "base/files/descriptor.h"
#include "node/store/store.h"
#include "platform/io/real_host.h"
#include "testbed/world/world.h"

namespace {
bool keep_holes = false;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): terabytes of holes cannot be reserved
extern "C" int posix_fallocate(int file, off_t offset, off_t size) {
  return keep_holes || fallocate(file, 0, offset, size) == 0 ? 0 : errno;
}

namespace framealign {
namespace {

constexpr RunId kRun = first_run_of(1);
constexpr size_t kFrameBytes = 16'667;
constexpr uint64_t kFramesPerSecond = 60;
constexpr size_t kMemoryBytes = size_t{16} << 30;

class Show : private Store::Writer {
 public:
  Show(Store& store, size_t cameras) : store_(store), writer_(store.add_writer(*this)) {
    for (size_t i = 0; i < cameras; ++i)
      cameras_.push_back(store.open_camera(fmt::format("camera-{}", i), Store::Use::writing).value());
  }

  void put_frames(const Bytes& payload) {
    const ClusterTime time(1s + (Duration(1s) * index_ / kFramesPerSecond));
    const EntryHeader header{.run = kRun, .index = index_, .seq = index_, .bundle_time = time, .instant = time};
    for (StoredCamera* camera : cameras_) store_.put(*camera, {header, payload}, false, writer_, 0);
    waiting += cameras_.size();
    ++index_;
  }

  uint64_t waiting = 0;
  uint64_t saved = 0;

 private:
  void on_outcome(uint32_t /*slot*/, Position /*position*/, bool is_saved) override {
    --waiting;
    saved += is_saved ? 1 : 0;
  }
  void on_commit() override {}
  void on_tick(MachineTime /*now*/) override {}

  Store& store_;
  uint64_t writer_;
  std::vector<StoredCamera*> cameras_;
  uint64_t index_ = 0;
};

class IndexesOnly : public Disk {
 public:
  IndexesOnly(Host& host, const char* path, uint64_t size)
      : host_(host), file_(open(path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR)), size_(size) {
    invariant(ftruncate(file_.get(), static_cast<off_t>(size)) == 0);
  }
  uint64_t size() const override { return size_; }
  uint64_t size_limit() const override { return size_; }
  void grow_by(uint64_t /*bytes*/) override {}
  void write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) override {
    const ByteView index = pieces.front().view();
    invariant(pwrite(file_.get(), index.data(), index.size(), static_cast<off_t>(offset)) > 0);
    soon([done] { done({}); });
  }
  void read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) override {
    soon([done, count = extents.size()] {
      done(std::vector<Bytes>(count, Bytes::copy_of(std::vector<std::byte>(kBlockBytes))));
    });
  }

 private:
  void soon(std::function<void()> work) {
    work_.push_back(std::move(work));
    timer_->set(host_.now());
  }

  Host& host_;
  Descriptor file_;
  uint64_t size_;
  std::vector<std::function<void()>> work_;
  std::unique_ptr<Timer> timer_ = host_.make_timer([this] {
    for (const auto& work : std::exchange(work_, {})) work();
  });
};

void measure_writing(const char* path, double gigabytes, Duration span, Duration busy) {
  constexpr uint64_t kMostWaiting = (uint64_t{80} << 20) / kFrameBytes;
  const auto host = RealHost::create().value();
  const auto size = static_cast<uint64_t>(gigabytes * 1e9);
  const auto disk = host->open_disk(path, {size, size}).value();
  Store store(*host, *disk, kMemoryBytes, [](const Result<>& /*result*/) {});
  Show show(store, 240);
  host->run_until([&] { return store.ring().recovered(); });
  std::vector<Bytes> payloads(1024);
  for (Bytes& payload : payloads)
    payload = Bytes::adopt(std::vector(kFrameBytes, static_cast<std::byte>(host->random())));
  for (const MachineTime end = host->now() + span; host->now() < end;) {
    while (show.waiting < kMostWaiting) show.put_frames(payloads[host->random() % payloads.size()]);
    std::this_thread::sleep_for(busy);
    host->run_until(host->now() + 1ms);
  }
  fmt::print("saved {:.0f} MB/s\n", static_cast<double>(show.saved * kFrameBytes) / 1e6 / to_seconds(span));
}

void fill(const char* path, size_t cameras, Duration span) {
  const auto frames = static_cast<uint64_t>(to_seconds(span)) * kFramesPerSecond;
  sim::World world;
  sim::Process& process = world.add_computer("node").start_process();
  IndexesOnly disk(process, path, frames * cameras * kFrameBytes / 10 * 11);
  Store store(process, disk, kMemoryBytes, [](const Result<>& /*result*/) {});
  Show show(store, cameras);
  world.run_for(1s);
  const Bytes payload = Bytes::stand_in(bytes_of("frame"), kFrameBytes);
  for (uint64_t frame = 0; frame < frames; ++frame) {
    show.put_frames(payload);
    world.run_for(Duration(1s) / kFramesPerSecond);
  }
  world.run_for(1s);
  fmt::print("{} frames in {} GB\n", show.saved, store.ring().written() / 1'000'000'000);
}

void measure_start(const char* path) {
  keep_holes = true;
  const auto host = RealHost::create().value();
  const MachineTime began = host->now();
  const auto seconds_until = [&](const std::function<bool()>& done) {
    host->run_until(done);
    return to_seconds(host->now() - began);
  };
  const auto disk = host->open_disk(path, {}).value();
  Store store(*host, *disk, kMemoryBytes, [](const Result<>& /*result*/) {});
  const double writable = seconds_until([&] { return store.ring().writable(); });
  const double recovered = seconds_until([&] { return store.ring().recovered(); });
  uint64_t frames = 0;
  for (const StoredCamera& camera : store.cameras()) frames += camera.saved.size();
  bool answered = false;
  StoredCamera& camera = store.cameras().front();
  store.read({{&camera, {kRun, camera.saved.size() / 12}}}, [&](const auto& /*entries*/) { answered = true; });
  const double served = seconds_until([&] { return answered; });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} frames: takes more after {:.2f} s, knows them after {:.2f} s, reads an old one after {:.2f} s; {} MB\n",
      frames, writable, recovered, served, usage.ru_maxrss / 1000);
}

}  // namespace
}  // namespace framealign

int main(int count, char** arguments) try {
  using namespace framealign;
  const std::string_view mode = count > 1 ? arguments[1] : "";
  const auto number = [&](int place) { return std::strtod(arguments[place], nullptr); };
  if (mode == "write" && count == 6) {
    measure_writing(arguments[2], number(3), from_seconds(number(4)), from_seconds(number(5) / 1e3));
  } else if (mode == "fill" && count == 5) {
    fill(arguments[2], static_cast<size_t>(number(3)), from_seconds(number(4) * 3600));
  } else if (mode == "start" && count == 3) {
    measure_start(arguments[2]);
  } else {
    fmt::print(stderr, "usage: store_bench write FILE GB SECONDS BUSY_MS | fill FILE CAMERAS HOURS | start FILE\n");
    return 2;
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
