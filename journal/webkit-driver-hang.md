# A WebKit test hung before it had opened its second page

On a loaded machine, one run of "a blocked owner that resumes with a checkpoint applies no event twice" timed out in WebKit. Closing its first page timed out too, and the next test started exactly 300 s after the first. That is the default timeout of `fetch`, so a WebDriver command had stayed unanswered. Only the first page was to be closed, so the command was loading that page or creating the second window.

The first guess was [K25](k025-stopped-tab-blocks-commits.md), a tab that is stopped inside a transaction. That would not block the driver, because the tests' scripts reach a page through a WebSocket.

The hang did not recur in 150 runs of the test with a new browser each, so its cause in the driver is unknown. A command now has 30 s, and the opening of a page is repeated once in another window, with a warning. No script or assertion of a test is repeated. `webkit-driver.test.ts` holds back the first response to a page, and timed out without the change.

An independent review found that the change loosens no test. It alters no assertion, workload or test timeout, and a command's limit fell from 300 s to 30 s. Reloads, scripts and closing are not repeated. WebKit's tests navigate only to open a new page, whose script opens no store, so the abandoned window holds no lock or data. That script does import the SDK: a hang during the import that did not recur in the second window would now be a warning.
