# K404: a duplicated LiveStore tab gets the original's session at a reload

Status: fixed

Found by an independent tester of [K384](k384-livestore-shared-session-id.md)'s fix. A tab is duplicated and closed. The copy sets a session-scoped document and reloads. It then had the original's `sessionId` and document, in Chromium and in Firefox. No release has it.

## Cause
Each opening took the first free ID, and nothing recorded the suffix.

## Fix
The tab saves its suffix in `sessionStorage`, and tries that one first. Only the first of its open stores saves it, or a reload would give that store the suffix of the last.

## Test
"a reload keeps the suffix of a sessionId after the other tab has closed" in `sdk/livestore/test/tabs.test.ts`.

## Cost
One item of `sessionStorage` in a duplicated tab.
