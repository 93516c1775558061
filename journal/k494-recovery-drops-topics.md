# K494: a recovery after a reinstallation commits an event without its topics

Status: fixed

**Found** by an independent tester of devices.

**Symptom.** A dispatcher without a subscription is reinstalled with its client ID. After a restore, its event returns without topics, so the technician's phone never gets it.

**Script.** `devices/recovery-drops-topics-after-reinstallation`

**Cause.** Such a device receives no topics, and had no pending version to take them from.

**Fix.** It asks the node: [own topics](own-topics.md).

**Cost.** See there. Own events that 0.4.0 has stored keep their guessed topics.

**Test.** `TestRecoveryAfterAReinstallationKeepsTopics`, and the scenario `topics_lookup.txt`.
