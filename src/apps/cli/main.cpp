#include "apps/cli/subcommand.h"

int main(int argc, char** argv) { return framealign::cli::run_program(argc, argv); }
