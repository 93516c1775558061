# K123: a node that changed its address while another was down stopped the cluster for good
Status: fixed

**Found by** an independent tester of recorded histories. Node 3 of three was down, and node 2 restarted at another `--peer-address`. None of 20 stores accepted a push, also after node 3 had returned.

**Cause.** Nodes dialed only the address in their map. The map changes through the metadata group, which needed node 2.

**Fix and test.** Those of [K66](k066-stale-peer-address.md): the advertised address follows the map's. The script holds with and without its control.

**Cost.** As for K66.
