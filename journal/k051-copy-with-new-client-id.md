# K51: a copied file that got a new client ID applied its pending events twice

Status: partly fixed

Found by an independent tester of the SDKs. A closed file with three pending events was copied. The copy synced as `tablet-7`, then the original under its random ID. The log had six events. Both SDKs did this.

## Cause
The server knows an event by client ID and event ID. The copy changes the first, and the original does not know the new one.

## Fix
An event that was committed under a random client ID, before the current open, is known to the device by its event ID alone (`MayHaveOtherClientID`). That ID has 72 random bits.

- A record in the log with that ID confirms the event, whichever client wrote it. The device then ends its chain, because the next replay would commit its own version too.
- If such a record is ahead in the queue, the device leaves its offer open. Two versions with keys or the whole store conflict, so one of the devices always sees the other's.
- An event with an empty list of keys conflicts with nothing. It waits until the device has reached the head, or until a node reports that no other client has used its ID prefix (`GET authors/{prefix}`; see [K131](k131-independent-event-waits-after-reopen.md)).
- Before it installs a view snapshot, the device asks the same question, and looks its events up under those clients too.

## Still open
Both files push an event with an empty list of keys before either push has committed. Only the leader could see that, with a lookup across all clients for each push.

## Rejected
- An alias in the ID index, so that the new event also occupies the former identity: any writer could then use up another client's predictable IDs, and its events would vanish as duplicates.
- A tombstone under the former ID before the push: the token does not permit that ID, which is why it is replaced.
- Pushing the inherited events under the former ID: the same.
- Refusing a new ID for a copy: the original can take the new ID instead, and a moved file looks like a copy.

## Test
`TestCopyWithAnotherClientIDAppliesEventsOnce` and `TestSnapshotIncludesTheEventsOfACopy` in `client`, `sdk/client/test/identity.test.ts` and the scenario `copied_storage.txt` fail without the fix. The tester's script now holds, with and without its trigger. `TestKnownBugConcurrentCopyAppliesEventsWithoutConflictsOnce` shows the open case.

## Cost
One HTTP request for a device with a random client ID that restarts with pending events, and two index reads on the node for each client of the store. A writer who predicts such an event's ID can make it count as confirmed; a client ID that the app has set is not affected.
