# K501: the archive keeps the topics and times of removed events that are committed again

Status: fixed

**Found** by an independent tester, from a lead in the code.

**Symptom.** A store is revived before an event with a wrong topic, which is then pushed with the right one. A takeover returns the wrong topic and the old time.

**Script.** `leads/archive-keeps-topics-before-revival`

**Cause.** The upload compared only cursors, and continued the old timeline.

**Fix.** In a new generation of a store, the upload also compares the topics and times after the cut, and of the last common event. A difference starts a timeline. A comparison of all events would read the whole archive after each takeover, and one of the last event alone would miss a corrected import, which keeps its times.

**Cost.** The first upload of a cut or revived store reads the common extents after its cut. A recovery that repeats exactly the lost records now starts a timeline too. `StoreHead` has a new field.

**Test.** `TestOtherTopicsStartATimeline`.
