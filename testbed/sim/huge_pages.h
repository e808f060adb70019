#pragma once

namespace framealign::sim {

// A simulation hops between the memory of hundreds of processes, and with small pages much of its time goes on
// translating addresses. Call this now and then: it asks for huge pages for the heap as far as that has grown.
void prefer_huge_pages();

}  // namespace framealign::sim
