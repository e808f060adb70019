#pragma once

#include "apps/status/diagnose/preshow.h"

// What the links' figures mean for a live frame.
namespace framealign {

// For the resends that get all but one packet in a million through.
Duration time_for_repairs(const LinkReport& link);
Duration time_to_cross(const LinkReport& link);
std::string describe(const LinkReport& link);

inline constexpr std::string_view kOpenUdp = "let UDP packets of up to 1,500 bytes pass both ways, at the node's port";
std::optional<std::string> describe_blocked_udp(const ProcessStatus& process);

Finding check_paths(const Overview& overview);
Finding check_kernels(const Overview& overview);

}  // namespace framealign
