# K661: a partial restore of an earlier timeline lost its cut

Status: fixed

**Found** by a reader of the code, who expected that a gap in a timeline would abort a partial restore. The test showed no abort, but a missing cut.

**Symptom.** The index pack with the events after a fork is lost. The partial reader then returned the earlier timeline without a cut, although clients may hold later sequence numbers of either timeline. A restore reads an earlier timeline while the newest one is not whole.

**Cause.** `findTimelineCut` compared only the extents that readable indexes list. A timeline without its end looked like a prefix of the other one.

**Fix.** After the loss of any index of the partition, an earlier timeline is cut at 0, as it is after a damaged extent or a purge.

**Cost.** Such a store refuses every sequence number but 0, even if the lost index had nothing of it. Cursors are not affected.

**Test.** `TestPartialReaderKeepsTheCutOfATimelineWithAGap`.
