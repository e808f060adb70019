// SPDX-License-Identifier: GPL-2.0-or-later
#pragma once

#include <obs.h>

#include <string>
#include <vector>

#include "switcher/receiver/connection.h"

// A source's settings, as scene collections store them, and the window in which the user changes them.
namespace framealign::switcher::obs {

enum class WhenAbsent : uint8_t { reason, last_picture, nothing };

struct Choice {
  std::string camera;
  WhenAbsent when_absent = WhenAbsent::reason;

  bool operator==(const Choice&) const = default;
};

struct Status {
  std::string text;
  bool is_trouble = false;
};

void set_defaults(obs_data_t* settings);
Choice choice_in(obs_data_t* settings);
Connection connection_in(obs_data_t* settings);
void store(const Connection& connection, obs_data_t* settings);
obs_properties_t* make_properties(const std::vector<std::string>& cameras, const Status& status,
                                  obs_property_clicked_t refresh);

}  // namespace framealign::switcher::obs
