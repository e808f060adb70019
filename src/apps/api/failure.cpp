#include "apps/api/failure.h"

namespace {
thread_local std::string last_error;
}

void framealign::api::set_error(const std::string& text) { last_error = text; }

const char* fa_error() { return last_error.c_str(); }
