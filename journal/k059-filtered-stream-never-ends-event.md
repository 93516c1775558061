# K59: a filtered pending stream never ends an event whose replacement leaves the filter

Status: fixed

An independent tester of the SDKs found it. The stream gave `pending, rollback` and nothing else.

**Cause.** A confirmed event left the list of open events even if the filter suppressed its message.

**Fix.** An event that was shown gets its `confirmed`, whatever the filter says of the replacement. `dropped` would keep the filter exact, but would tell the app that a committed event is not in the log.

**Tests.** `spec/scenarios/stream_filter.txt` for both SDKs. The model of `TestConsumerFollowsDevice` had excused the missing message, and now requires it. Both failed without the fix. The original script: `pending, rollback, confirmed` in both SDKs; the control holds.

**Cost.** A consumer with a filter and pending events can get a confirmed event outside its filter.

**The checker of recorded requests** had required both that every shown event ends and that a filtered stream confirms only matching events. No message satisfies both for such a replacement, because it also compares each `dropped` with the log. It now leaves exactly that confirmation out of the filter's digest (9c0f32f).

A model that did not write that change judged it necessary, and slightly weaker. Such a confirmation is not compared with the log at all. So the checker would miss one with wrong content, or for a dropped event, if the stream had shown the event and the log's event at that `seq` is outside the filter too. An unfiltered `range` entry for that one `seq` would close the gap.
