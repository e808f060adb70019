# A recorder passed a take that began while all nodes were paused

## Found by

The simulator, as a model explored edges with it.

## How it showed

All nodes stood still for 15 s, and a take began meanwhile. Its first frames were saved, and a recorder called them `late`.

## Cause

The stores answered as soon as they woke, and still said that the name was released. A recorder that had been out of touch waited for a new run only if the agent was known to be alive.

## Fix

It waits whatever the stores last knew of the agent.

## Test

The scenario `take-begins-while-all-nodes-are-paused`.

## What was tried

The stores' word that an agent is asking for the name comes too late, since they have yet to hear it.

## Cost

After any outage of over a second, a recorder with an idle camera stands for up to 5 s more.
