# An archive's test trusted a quick start

`test_with_every_node_wiped_it_gives_the_pictures_that_the_rings_gave` failed once in CI, and its output was lost.

Load did not show it: 42 runs of 42 passed, seven at a time on four cores. We had suspected its browser. A random wait of up to 5 s before each media command made 12 runs of 16 fail, in three ways. The test stopped its recorder a fixed time after it had started it, so on a slow machine:

| The recorder | Runs | The failure |
| --- | --- | --- |
| Had yet to begin | 6 | It did not exit with 0. |
| Had made one pack | 3 | The second, which the test damages, was not there. |
| Had made two | 3 | The damaged frame was the archive's last, and `gaps.csv` did not call it `lost`. |

The test now waits for the archive, and passes 16 runs of 16 with the same waits. We cannot tell which of the three CI met.

The third was also a wrong answer, with or without an archive. A listing joins neighbours of one standing, so lost frames at the end of a run that was cut short became one stretch with its open end. That row says `source_ended`, with no count, as if they might never have existed. The copier now parts the two where the run is known to reach. Its hold still names one range, since `finish` asks again for all of that if the source returns. It costs 14 lines.
