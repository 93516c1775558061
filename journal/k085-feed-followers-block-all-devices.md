# K85: one token's feed readers kept the devices of all stores from connecting

Status: fixed

**Found** by an independent tester of readers and tokens. With 1,195 long polls, 0 of 20 devices connected.

**Cause.** All list requests counted against the owner `""`, as did each WebSocket before its `Hello`. Two more cases were found by reading: a token for a prefix got a new share with each store ID that it named, and sockets without any token could fill the share of `""`, that of new sockets, or the limits of connections and descriptors.

**Fix.** A list request counts against the prefix of its token's rule. Connections, HTTP requests, their bodies and incoming messages also count against a group for their token, which gets twice the share of one store, so that one busy store leaves room for the token's others. Large headers count too. A new client displaces the oldest socket that has shown no token for a second.

**Rejected.** Charging the token instead of the store would let one store block the others of a shared token, and many tokens fill a node through one store.

**Test.** `TestOneTokensReadersLeaveRoomForOtherTenants`, `TestGroupCannotMultiplyItsShare` and `TestDeviceDisplacesASocketWithoutAToken`. The first and the last fail with the groups or the displacement switched off.

**Rerun.** The script held with and without its control: 20 of 20 devices.

**Cost.** By the formula, devices that all use one token, other than an administrator's, are limited to 40,960 on a node of 2 GiB instead of 49,152. Unsent messages and the leaders' queues still count only by store. A party that opens a whole share of sockets every second can still keep others out.
