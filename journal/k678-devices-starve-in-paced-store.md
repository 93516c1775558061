# K678: devices starve in a store that a slow bucket limits

Status: fixed

**Found** by an independent tester of the archive's pacing.

**Symptom.** Of 30 equal devices, 12 to 16 got no confirmation for over 30 s, and one for 65 s. Others committed up to nine times as much.

**Script.** `slow-bucket/devices-starve`

**Cause.** The [budget](push-pacing.md) has neither a queue nor a share for each client, so the first push after a refill takes it. A refusal restarts the device's chain, and its backoff doubles up to 5 s. A device that has just succeeded has no backoff, so it tends to win again.

**Fix.** [A refused push keeps its position in a fair queue](upload-order-and-push-shares.md), and gets credit for its repetition.

**Cost.** A small record for each client that has exceeded the budget in the last 10 s.

**Tests.** `TestPacedStoresAndTheirClientsGetEqualShares` and `TestUploadsAreChargedToTheirClients`.
