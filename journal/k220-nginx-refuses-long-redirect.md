# K220: nginx answers 502 to `next-block` with a large `access_token`

Status: fixed

An independent tester of the operator's tools found it. A token of 3,425 bytes works, and one of 3,892 bytes gets 502 for a sealed block. nginx logs "upstream sent too big header".

## Cause
Since the fix of K91, the redirect keeps `access_token`. `deploy/nginx.conf` admitted request headers of 64 KiB, but left `proxy_buffer_size` at 4 KiB.

## Fix
`proxy_buffer_size` is 64 KiB, which covers a token of 16 KiB with every byte escaped. nginx requires three other buffer sizes to match. `Access-Control-Allow-Origin` is the only other header that repeats a request's text, and the project ships no other proxy file.

## Test
`TestNginxCarriesTheLargestRedirect` got 502 without the fix. The tester's script holds, with and without its trigger.

## Cost
Up to 60 KiB more in nginx for each HTTP response in progress. WebSockets keep the small buffer: with the large one, a connection that had received 70 KB took 78 KiB instead of 18.
