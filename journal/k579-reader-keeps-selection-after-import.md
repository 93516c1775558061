# K579: an HTTP reader's topic cursor stays valid after an import with other topics

Status: open

**Found** while fixing [K578](k578-device-keeps-selection-after-import.md), which has the same symptom and cause for devices.

**What was considered.** A reader holds only a cursor. Its token could carry a hash of the selected events, but a cursor from `head`, a time or a sequence number has no earlier token to continue, so each such request would scan the log. A token with the generation would refuse every topic cursor after a migration that changes nothing. Neither was built.

**Test.** `TestKnownBugTopicCursorOutlastsAnImportWithOtherTopics`.
