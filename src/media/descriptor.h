#pragma once

#include <cstddef>
#include <initializer_list>
#include <span>
#include <string>
#include <utility>

#include "core/address.h"
#include "core/bytes.h"
#include "core/time.h"

namespace framealign::media {

// An open file, pipe or socket.
class Descriptor {
 public:
  static Result<Descriptor> open(const std::string& path, int flags);
  static Result<Descriptor> listen_udp(const Address& numeric);  // joins the group, if it is a multicast address

  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor();

  int number() const { return number_; }
  bool readable_within(Duration wait) const;
  Result<size_t> read(std::span<std::byte> into) const;
  Result<> write(ByteView bytes) const;
  Result<> cut_to(uint64_t length) const;  // and go on from there; fails if the file is shorter
  Result<> sync() const;

 private:
  int number_;
};

}  // namespace framealign::media
