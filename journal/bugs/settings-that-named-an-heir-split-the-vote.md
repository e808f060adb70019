# Retiring a seat as the manual says split the vote

## Found by
A model that tested the operator's tools.

## How it showed
Node c was drained, d inherited its seat, and the settings were changed to name d. Node a restarted, and `check` said ready. When b was killed, a and d elected nobody, and 79 s later every camera was dark.

## Cause
A vote counted only between nodes whose *settings* named the same seats. Running nodes had a, b and c with an heir, and the restarted one a, b and d. Nothing said that they differed.

## Fix
Beacons also carry a hash of those who hold the seats now. A node whose holders are the same takes over the numbering of the peer with the later heir, so further retirements work too.
A node whose seats still differ from the conductor's is not ready, and its log says why.

## Test
`Members.SettingsThatNameTheHeirMeanTheSameSeats` retires two seats in turn, and `Members.ANodeWhoseSettingsNameOtherSeatsIsNotReady`.

## What was tried
These were weighed on paper. Ignoring the hash allows two conductors. Counting votes whenever the holders agree is not enough, since an heir is named by its seat's number, which differs between the two settings.

## Cost
Eight bytes in each beacon.
