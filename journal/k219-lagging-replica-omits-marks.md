# K219: `GET marks` omits an acknowledged mark

Status: open

An independent tester of the operator's tools found it. It first showed once during an upgrade from 0.1.0, without a fault. It repeats on a node that catches up over links with a round trip above 1 s, which answers 200 with an empty list.

## Cause
`readMarks` joins the lists of the replicas that answer within 1 s, and fails only if none does. No read barrier shows that one of them is current. Devices, snapshot workers and `status STORE` get their marks from the same function.

## Test
`repro/tools/lagging-replica-omits-marks`.
