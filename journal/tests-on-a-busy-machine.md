# Tests on a busy machine

**Problem.** The mosaic tests of `serve` failed now and then when the machine had other work. We suspected `serve`, and had given them the machine alone.

Confined to four cores with 8 and with 16 spinning processes, two and three of the four tests failed. The logs showed that the made-up cameras were at fault. They stamp a
frame when their thread runs, so their stamps had no steady rate, and `ingest` rightly refused them. Another run failed with no such load, because a chosen port was taken before it was bound.

| Option | Why not |
| --- | --- |
| Allow a few missing pictures | That is the very thing that the tests are for. |
| Give the encoders exact stamps, in a container | It would no longer be the stock way of stamping, and GStreamer would need another. |
| Run sensors and encoders in real time, and the rest at nice -10 | Chosen. A real sensor does not wait for the machine either. Under both loads, all four passed, with no check changed. |

It takes root, as CI has. Without it the tests run as before. The tests of `ingest` keep their ordinary priority, since late stamps are their subject. A test now claims each port
with an abstract socket, which other tests see too.

The test of a camera that skips frames was an exception. Beside a skipped frame a late stamp is rightly doubted, which costs the rest of its GOP, and the test had room for about half a GOP.
On two cores with six spinning processes it failed 5 of 10 runs. With its encoders in real time, and no check changed, it passed all 12 beside them.

The test of printed commands made its pictures smaller by replacing `640` and `360`, and so now and then changed a port: 24360 became 2472, and no sender report came. It now replaces the size alone.
