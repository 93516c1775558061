# K51: a copied file that got a new client ID applied its pending events twice

Status: fixed

Found by an independent tester of the SDKs. A closed file with three pending events was copied. The copy synced as `tablet-7`, then the original under its random ID. The log had six events. Both SDKs did this.

## Cause
The server knows an event by client ID and event ID. The copy changes the first, and the original does not know the new one.

## Fix
An event that was committed under a random client ID, before the current open, is known to the device by its event ID alone (`MayHaveOtherClientID`). That ID has 72 random bits.

- A record in the log with that ID confirms the event, whichever client wrote it. The device then ends its chain, because the next replay would commit its own version too.
- If such a record is ahead in the queue, the device leaves its offer open. Two versions with keys or the whole store conflict, so one of the devices always sees the other's.
- An event with a list of keys need not conflict with the copy's version ([K207](k207-imported-copy-applies-twice.md)). It waits until the device has reached the head, or until a node reports that no other client has used its ID prefix (`GET authors/{prefix}`; see [K131](k131-independent-event-waits-after-reopen.md)).
- Before it installs a view snapshot, the device asks the same question, and looks its events up under those clients too.

These checks missed two files that push an event with an empty list of keys at once. Only the leader sees both, so it now gives the copies of an event one outcome ([K137](k137-copy-commits-dropped-event.md)). The checks remain for nodes of 0.2.0.

## Rejected
- An alias that occupies the former identity for every push: any writer could then use up another client's predictable IDs, and its events would vanish as duplicates. That of K137 decides only inherited events.
- A tombstone under the former ID before the push: the token does not permit that ID, which is why it is replaced.
- Pushing the inherited events under the former ID: the same.
- Refusing a new ID for a copy: the original can take the new ID instead, and a moved file looks like a copy.

## Test
`TestCopyWithAnotherClientIDAppliesEventsOnce` and `TestSnapshotIncludesTheEventsOfACopy` in `client`, `sdk/client/test/identity.test.ts` and the scenario `copied_storage.txt` fail without the fix. The tester's script now holds, with and without its trigger. `TestConcurrentCopyAppliesEventsWithoutConflictsOnce` fails without the part on the leader.

## Cost
One HTTP request for a device with a random client ID that restarts with pending events, and two index reads on the node for each client of the store. A writer who predicts such an event's ID can make it count as confirmed; a client ID that the app has set is not affected.
