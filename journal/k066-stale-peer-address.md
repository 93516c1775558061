# K66: a wiped node dialed its peers' former addresses and never recovered
Status: fixed

**Found by** an independent tester of replication. Nodes 2 and 3 moved to new addresses. Node 1 then started on an empty disk, and after 40 s it served none of 20 stores.

**Cause.** The empty node had only the map from `--peers`. Its peers advertised their new addresses when they connected, but any address in the map took precedence, and a node sends only over connections that it has dialed.

**Fix.** If the map's address fails, the transport dials the advertised one. That also serves a node with an old disk. The map stays first, so that a second process with a node's ID cannot draw the traffic of a running one. An address from `--peer-dial` has no fallback, because it may be the only permitted route. A node with a damaged database finds moved peers as in [K27](k027-wiped-node-with-departed-seeds.md).

**Tests.** `TestAdvertisedAddressFollowsAnOutdatedOneUnlessItIsFixed` fails without the fix. The script holds with and without its control.

**Cost.** One failed dial for each connection until the node has the newer map.
