# K249: one unanswered progress poll ends a slow upload

Status: fixed

An independent tester of the fix of [K233](k233-restore-through-a-buffering-tunnel.md) found it. Through a buffering tunnel of 48 KB/s and nginx, with one of three nodes paused, the restore of a store of 3.6 MB failed after 105 s and left it empty (3 of 3 runs). It succeeded without the pause, and without the tunnel.

## Cause
Polls were sequential and had no timeout. nginx sends every third one to the paused node, so the polling stopped while a healthy node received the upload.

## Fix
The next poll starts after 0.75 s without an answer, and a late answer still counts. The interval has jitter, so that round robin cannot send all polls of one upload to the same node.

CORS refused `Lineal-Upload-Id` and hid `Lineal-Received-Size`, so a page could not use them as documented. Both are now listed.

## Test
`TestUnansweredPollsDoNotEndAnUpload` failed without the fix. The restore above takes 109 s with the pause (2 of 2 runs), and 78 s without it.

## Cost
While polls get no answer, an upload opens about one more connection a second, each for at most 15 s.
