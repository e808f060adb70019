#pragma once

#include <string_view>

// The contents of the folder `page`.
namespace framealign {

std::string_view page_html();
std::string_view page_css();
std::string_view page_js();

}  // namespace framealign
