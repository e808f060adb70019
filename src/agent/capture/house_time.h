#pragma once

#include "agent/capture/intake_context.h"
#include "base/wire/encoder_messages.h"

namespace framealign {

HouseTime house_time_for(const AskHouseTime& question, const IntakeContext& context);

}  // namespace framealign
