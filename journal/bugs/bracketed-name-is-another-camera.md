# `[PGM]` got the camera `PGM`

## Found by

A model that tested the guards.

## How it showed

`watch '[PGM]'` and a recording of that camera both got the frames of `PGM`. With no such camera, `record` wrote nothing and exited with 0.

## Cause

CLI11 reads a word of the form `[a,b]` as a list, for any option that allows extra words. Every positional list did.

## Fix

`add_names()` declares those lists so that CLI11 leaves their words alone. `watch`, `dismiss`, `serve`, `record`, `clip`, `router` and `multiview` use it. Two smaller misreadings went with it: `--cameras 'a, b'` issued the pattern " b", and the pages refused `Authorization: basic` in lower case.

## Test

`test_names_in_square_brackets_are_taken_as_they_are`, `test_spaces_around_a_keys_patterns_are_no_part_of_them` and `SiteTest.TheSchemeOfAnAuthorizationMayBeInLowerCase`.

## What was tried

Turning extra words off makes a positional option take only as many words as it needs at least. So it is told that it needs the most possible, with the policy that does not count them. The one-argument `expected()` treats that number specially, and the first attempt took one name only.

## Cost

None.
