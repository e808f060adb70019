# Only this file is told where the checkout is, so the compiler's cache serves all others in any folder.
add_library(checkout STATIC checkout.cpp)
target_compile_definitions(checkout PRIVATE CHECKOUT="${PROJECT_SOURCE_DIR}")
