#pragma once

#include <memory>

#include "platform/io/loop.h"

namespace framealign::io {

std::unique_ptr<WatchHandle> make_signal_watch(Loop& loop, const std::vector<int>& signals,
                                               std::function<void(int)> caught);
Result<std::unique_ptr<WatchHandle>> make_readable_watch(Loop& loop, int descriptor, Loop::Work ready);

}  // namespace framealign::io
