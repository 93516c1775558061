# K571: probes fill a mobile uplink, and the device starves

Status: fixed

**Found** by an independent tester of contention, with the script `contention/probes-saturate-uplink`. A device with 5,000 pending events of a counter and 1 Mbit/s uploaded 15 MB and stopped committing.

**Cause.** As in [K570](k570-returning-device-starves.md), but each of the eight answers uploaded every replacement again.

**Fix.** Outstanding offers may cause at most 16 KiB of uploads, judging by the latest answer; see [the design](queue-progress.md).

**Test.** `TestExpensiveWritersHaveBoundedWaits/thin_uplink`.

**Cost.** A replacement is still uploaded for each probe and offer, one after the other: 3.5 to 4.5 MB crossed the link in the script, against 1.1 MB in its control.
