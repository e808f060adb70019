# A complete output grew with its takes

## Found by

A model's soak of 36 minutes and 9,600 takes.

## How it showed

The output went from 3% of a core and 21 MB to 43% and 53 MB, and had not levelled off.

## Cause

Its listing kept every run since the query began. Each look walked them all, and its hold named each as kept.

## Fix

It asks again once the listing has twice its first runs and 64 more. The new query begins after the runs that it has forgotten, as after a resume from a cursor.

## What was not chosen

The copier drops single runs from its listing. An output would then have to tell when the hold no longer needs to name one, by times that are looser in a manifest than in a listing.

## Test

`Forgetting.WhatAnOutputTellsTheNodesLevelsOffOverManyTakes`. Its fourth 130 takes cost 3.6 MB before, against 1.9 MB for the second.

## Cost

Five lines, and a pause of one round trip at each new query. The runs that manifests still list are walked as before.
