# Whose fault a gap is

## Problem

A gap's reason tells an engineer where to look: `late` at the camera, `slow_output` at the output. An output that misses a frame sees
only its absence. The first rule was that a missed frame is late unless the output had been 200 ms behind. Once the checker read reasons,
49 of 4,000 explorer seeds had a false `late`.

## Guessing from the output's own state

We had considered asking the stores, and dropped it because the disk keeps no arrival times and a frame in a hole has no header. So each
failure became a rule, until there were three kinds of state: a time for the output, one for each camera, and a span of instants
that fell due while two stores lagged. False `late` gaps fell to about 1 in 20,000 seeds.

That looked like success only because the checker tested one direction. Every rule had moved blame to the output, and nothing checked
that. Cutting off two machines for 15 s gave a healthy output 52 `slow_output` frames.

## The store's word

A store now keeps each bundle's age on arrival, in two spare bytes of its index. It sends that with each delivery, and lists the
bundles that came in time with its notices, which covers holes. A missed frame is the output's fault if a store says that it came in time.

Silence proves something only while stores are heard, so one span remains: the lapse that is open now. It is forgotten as soon as they
answer, except for what they have overwritten, or while the output knows that it stood still. A passing queue therefore leaves no mark, where before it blamed the output for good.

| Tried | Result |
| --- | --- |
| A lapse begins when two stores lag, counting new and restarted ones | Two joins withheld late marks for 1.5 s. A store with no word yet now counts only beside one that is falling behind. |
| It begins only when no store is heard | A throttled output still hears the idle third store: 5 false `late` in 1,500 seeds. |
| What a store finds on its disk came in time | Slow encoders' frames were blamed on an output that had just restarted. Such ages are now unknown. |
| A repaired copy is as old as its agent said | A lossy machine's frames were blamed on a healthy output, 46 in one scenario. |
| A repaired copy has no age | A drain during an output's restart gave false `late`. Repair now passes the age on. |
| Count a hole's frames back from its end, always rounding up | After an 88 s pause, 6 overwritten frames fell outside the lapse. Each end now rounds its own way. |

With every reason checked, 2 of 1,500 fresh seeds had a false one. What is left is a frame whose only prompt holder the output does not
hear: one far down the ranking, or one whose notice is behind a queue while another store delivers its own late copy.

## Runs that nobody could name

The checker used to excuse a frame with neither release nor gap if the output was cut off for good. Without that, 6 of 3,500 seeds failed,
mostly because the output closed without ever hearing of the run. It cannot name an id that it does not know, so its last group now has a
gap of run 0: any later runs. Its reason is checked like any other, so a healthy output cannot hide behind it.

## What a lapse may not claim

Later sweeps found the lapse claiming too much, and once too little. It no longer takes the whole rest of a run that ended long after it,
or the time between two absences. It takes nothing from a slow encoder: a stall's frames get younger by a period each, and a slow
encoder's stay old, which tells the two apart within 200 ms. While it is open, it does take a frame that left its encoder in time but is
heard of only from a store that got it late. The frames far down the ranking were no matter of blame at all: an agent that wakes sends first to
the stores that owed it no answer, so a live output now asks every member after about half a second of silence, not 2 s.

Still unknowable: an output that is cut off before a slow encoder's first frame cannot tell which frames were due before the cut.
