# K594: A delayed mark can name an event of the next generation

Status: fixed

**Found** by reading, after the same question about a push's `base_cursor`. That was already safe: the push names the generation in which its base was verified, and the leader compares it. There is no script.

**Cause.** `MarkEvent` checked its `seq` against a head, read the marks and then appended, without naming the generation of that head. After a revival or an accepted loss in between, devices would pass another event if their reducer failed on it.

**Fix.** The append names the generation. If that has ended, the answer is `state_changed`, which the command does not retry.

**Cost.** A restore of another store in the partition can make the operator repeat the command.

**Limit.** The request itself has only a `seq`. One that first reaches a node after the change, or follows an earlier preview, names the event of the new generation.

**Test.** `TestMarkFailsIfTheGenerationChangesDuringItsRequest`.
