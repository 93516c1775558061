# K220: nginx answers 502 to `next-block` with a large `access_token`

Status: open

An independent tester of the operator's tools found it. A token of 3,425 bytes works, and one of 3,892 bytes gets 502 for a sealed block. nginx logs "upstream sent too big header".

## Cause
Since the fix of K91, the redirect keeps `access_token`. `deploy/nginx.conf` admits request headers of 64 KiB, but leaves `proxy_buffer_size` at 4 KiB.

## Test
`repro/tools/nginx-refuses-long-redirect`.
