# A wiped seat forgot the other holder

Exploring found a recorder that called 179 saved frames `lost`. Of two nodes, the only seat lost its disk while the other's link carried almost nothing.
We first suspected the fetcher's time limit, and then the new transport, since seven seeds had passed with TCP. A trace of the view showed one member, and nobody silent. The transport had only made the other node slower to call.

A saved frame had two holders. So a reader now counts a silent member whenever the view has only one, unless it may be reading an archive's folder. Two of seven seeds of `wiped-seat-forgets-a-slow-member` failed before, and none of thirteen does now.
