# K574: two waiting pushes of one client reset each other's position

Status: fixed

**Found** by an independent tester of contention, with the script `contention/concurrent-pushes-lose-turn-position`. A backend with two waiting pushes and a request timeout of 5 s committed nothing in 117 s.

**Cause.** The leader kept the time of the first request for only one event ID of each client.

**Fix.** It keeps the ages of up to 256 withdrawn requests for each client (`sequencer/turnage.go`).

**Test.** The script `turn_age_concurrent`.

**Cost.** Up to 64 KiB for such a client, which the memory account includes.
