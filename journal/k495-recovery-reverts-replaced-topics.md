# K495: a recovery commits a replaced event with its original topics

Status: fixed

**Found** by an independent tester of devices.

**Symptom.** The rebase function replaces an event's data and topics, and the app is killed before its checkpoint. The repeated outcome, and the event after a recovery, have the new data and the old topics.

**Script.** `devices/recovery-reverts-replaced-topics`

**Cause.** Without an open chain, the device took the topics of the original commit. A lost connection was enough.

**Fix.** As for [K494](k494-recovery-drops-topics.md).

**Cost.** See there.

**Test.** The scenario `topics_lookup.txt`.
