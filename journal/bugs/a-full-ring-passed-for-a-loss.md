# A full ring passed for a loss

The checker's mistake is open.

## Found by
`sim --explore --buildings --standbys`, seed 151400254. A complete output called 885 saved frames `unavailable` after a building's loss, and we first listed that as lost data.

## Cause
A simulated show with no recordings has rings that cannot grow, which count as full disks. Its history was 9 s, and the output waited for longer than that on a machine that kept losing power.
The run counts `ring_overwrote_lacked_frames` eight times. A full disk may do that. The gap is named, and its reason is true, since the nodes of the lost building may still have the frames.

With `disk_gb = 20` and nothing else changed, no ring overwrites anything, no gap says `unavailable`, and every promise holds. The checker does not excuse this case.

## Test
`checker_misjudges_full_rings_beside_a_lost_building`, in tests/known_issues.
