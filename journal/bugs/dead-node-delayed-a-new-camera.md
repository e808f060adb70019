# A node that had just died made a new camera's first GOP late

## Found by

A model that tested the core.

## How it showed

At a delay of 300 ms, a camera that started just after a node had died lost its first GOP.

## Cause

An agent took a name only once every connected store had agreed, or after 700 ms. A node without power stays connected for a while.

## Fix

Once two stores agree, a third that has said nothing is given 40 ms and twice its round trip. One that has answered that it is too soon, and a lone grant, still get 700 ms.

## Test

`NameGrant.ANodeThatHasJustLostPowerDoesNotCostANewCameraItsFirstPictures`.

## What was tried

Going by the store's health was weighed. That takes 250 ms to change, which is too long at such a delay.

## Cost

A rival that only one slow store knows of is displaced sooner. It could not save its frames with one store.

## A node that had just started

A store that has listened for under 2 s answers that it is too soon, and that answer still got 700 ms. But it knows no more than one that is silent, so beside two grants it now gets the same 40 ms. An agent that may have a namesake still waits.
`camera-opens-as-a-node-starts` lost its first GOP in 5 of 10 seeds, and now in none. `--edges` seeds 83000086 and 83001425, and 3342 with `--buildings`, pass with this change alone, so the like waits after a node's pause and after a short break probably had this cause too.
