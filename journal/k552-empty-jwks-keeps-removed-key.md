# K552: an empty JWKS keeps a withdrawn key valid

Status: fixed

**Found** by an independent tester who followed leads from the code. After the issuer had answered `{"keys": []}` twice, an admin token of its former key still got 200. Script: `leads/empty-jwks-keeps-removed-key`.

**Cause.** A set without a usable key counted as a failed fetch, without a time limit. Open connections also outlived the withdrawal of any key, until their tokens expired.

**Fix.** Any response with an array `keys` replaces the set, and the node stays ready. Each grant has the status of the key that verified it. A withdrawal ends requests and streams at once, refuses a device's next push, and ends its connection at the next sweep, within 5 s.

**Cost.** An issuer that serves an empty set by mistake locks its users out until it is corrected. The node then fetches every 10 s.

**Test.** `TestKeyThatLeavesTheSetIsWithdrawn`, which takes three cases from `TestUnusableResponseKeepsTheKeys`, and `TestWithdrawnKeyEndsOpenStreamsAndConnections`.
