// Prints the groups of the cameras named on the command line.
#include <framealign/framealign.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  framealign::Subscriber subscriber({argv + 1, argv + argc});
  while (const fa_group* group = subscriber.next()) {
    for (const fa_frame& frame : framealign::each(group->frames)) {
      std::cout << "group " << group->number << ": " << frame.camera << " has " << frame.size << " bytes\n";
    }
    for (const fa_gap& gap : framealign::each(group->gaps)) {
      std::cout << "gap: " << gap.camera << ", " << gap.reason << '\n';
    }
    std::cout.flush();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
