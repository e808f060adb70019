# Six multiview windows in one browser hung, and Escape closed the sign-in

## Found by
A model that tested the multiview in a browser.

## How it showed
With six open, none could start a replay, and all went stale. Two Escapes closed the sign-in until a reload.

## Cause
Each stream holds one of the browser's six connections to a host, and none was left for a change of plan. A browser lets a page refuse only the first Escape.

## Fix
Streams are fetched without cookies, for which a browser keeps other connections. A seventh window says at once why it has no pictures. The sign-in opens again.

## Test
`test_six_windows_can_change_their_plans_and_a_seventh_is_told_why_not` and `test_escape_does_not_close_the_sign_in`.

## What was tried
WebSockets or HTTP/2 would lift the limit, but each is a second protocol in the server.

## Cost
One browser shows at most six windows at once.
