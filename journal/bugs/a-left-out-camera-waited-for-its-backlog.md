# A camera that an agent left out waited for its backlog

## Found by

The check from outside, in its part `tight`.

## How it showed

After an outage of 500 ms on an uplink of 1.6 times its cameras, one picture froze for 26 s.

## Cause

A trace of the agent's sockets showed that it judged the uplink while TCP was still recovering, at half of what it carries, and left two cameras out. They could return only when all fitted in 80% of what was carried, or when their backlog was gone. With packets' headers, 1.9 Mbps of small frames were 79 to 84% of the 2.4 that got through, and the backlog drained at a quarter of real time.

## Fix

The margin between leaving and returning is there for a measurement that was right. Once the uplink has carried plainly more than it seemed to, cameras return by the share at which they left, 90%. In one run on a busy machine the longest freeze was then 3.3 s, so that part still fails.

## Test

`UplinkShortage.CamerasThatWereLeftOutAsItRecoveredFromAnOutageReturnBeforeTheirBacklogIsSent`.

## What was tried

We had guessed that the agent took slow nodes for a full uplink. It did not.

The trace shows a second cause, which is open. The shaper on that machine holds 7 KB. One busy socket keeps it full, and the kernel drops the other sockets' packets before they leave, which TCP answers only with a slow timer. Those links carry nothing for seconds, their frames are sent again elsewhere, and that is why the uplink was behind in the first place.

## Cost

None.
