# K349: a second repair deletes the earlier `db.damaged`

Status: fixed

**Found** by reading, and shown on real processes in 2 of 2 runs. As in [K341](k341-accepted-loss-deletes-damaged-copy.md), `db.damaged` held the only copy of 48 events whose loss an operator had accepted. The node's next repair deleted it. Only a manual recovery is affected.

**Cause.** `quarantineDatabase` deleted the earlier copy to reuse its name.

**Fix.** It renames the earlier copy to `db.damaged.1`, or the next unused number. A node never deletes a damaged copy.

**Test.** `TestRepairKeepsTheDamagedCopiesOfEarlierRepairs` fails without the fix. `repro/replication/second-repair-deletes-damaged-copy` held in 2 of 2 runs, and with its control.

**Cost.** Each repair leaves one more copy of the database until an operator deletes it.
