# K155: the first request of `backup` failed behind nginx while a node was paused

Status: fixed

An independent tester of the operator's tools found it. About one backup in nine failed after 30 s.

## Cause
Only the requests for pages were hedged. Every other request, also of `restore` and the other commands, got two attempts of 15 s, and nginx could choose the paused node for both.

## Fix
With a single URL, the attempts that follow a silent one are hedged, for every request except a long poll (`internal/protocol/apiclient`). A hedged attempt ends when one of its requests has been silent for 15 s, so a cluster that answers nothing still fails the command after 30 s.

Hedging the first attempt too was rejected: it would repeat every slow upload.

## Test
`TestAnyRequestIsHedgedAfterASilentAttemptOnOneAddress` failed without the fix. It uses the call that `restore` uses. In the tester's script all 60 backups succeeded, with and without the trigger.

## Cost
The first attempt can still wait 15 s. After it, a request is sent up to 7 times within 13 s. That broke [large uploads](k194-hedged-uploads-fill-slow-link.md), and the fix missed [`status` and `admin`](k190-status-fails-behind-nginx.md).
