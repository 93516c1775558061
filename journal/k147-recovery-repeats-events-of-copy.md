# K147: a recovery committed again the events that a copy had pushed as another client

Status: fixed

An independent tester of the SDKs found it. A copy of a file had pushed an event under its new client ID, and the backup included it. The original's recovery added it a second time. It is the case of [K51](k051-copy-with-new-client-id.md) for a recovery.

**Cause.** A snapshot gives all events the storage's client ID. If the app had chosen that, nothing said that an event could be in the log under another. Go also marked such events only in an existing file, and so not in the first open of a recovered one.

**Fix.** If a storage has or had a random client ID, it knows each recovered event by its generated event ID alone. Go marks the events at every open, and TypeScript also those that a later snapshot adds.

**Test.** `TestRecoveryFindsTheEventsThatACopyHasPushed` and "a recovery of client phone finds the events that a copy has pushed" failed without the fix. The script and its control hold.

**Cost.** K51's request for the authors of a prefix, in such a recovery. Its open case applies if two copies recover an event with an empty list of keys at the same time.
