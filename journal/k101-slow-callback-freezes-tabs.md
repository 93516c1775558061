# K101: a slow `onConfirmed` freezes the other tabs

Status: fixed

An independent tester of views found it. The second tab was `live` at seq 0 without lag while the owner was at seq 391. Tabs follow the storage, and no checkpoint was taken; [K100](k100-close-repeats-callbacks.md) has the cause, the fix and the cost.

**Test.** "a hanging onConfirmed of the owner delays no other tab" in `version-tabs.test.ts`, in every browser. Without the fix it was run in Chromium only, and failed. The original script: both tabs at seq 390, and the receipt confirmed; the control holds.
