# K500: an import accepts a store whose events have other topics or times

Status: fixed

**Found** by an independent tester of the server.

**Symptom.** An interrupted import is repeated with corrected topics. It exits 0, and the first events keep the wrong ones.

**Script.** `serving/import-skips-events-with-other-topics`

**Cause.** The importer and the node compared only cursors.

**Fix.** The importer sends the events that the store has, and the node compares them with `eventlog.MetadataComparer`, as the archive does. A time may differ as the leader changes it: raised to that of the previous event, or lowered to the present. The time of the first attempt is not stored, so a lowered time is accepted until an hour after it has passed.

**Cost.** A resumed import uploads its input from the start, and the node reads those blocks. The harness's preloads, which have no topics, still compare one hash.

**Test.** `TestRepeatedImportComparesTopics` and `TestRepeatedImportComparesTimes`.
