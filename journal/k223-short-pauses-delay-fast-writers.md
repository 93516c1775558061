# K223: shortened pauses made fast HTTP writers wait over 30 s

Status: fixed

**Found** by an independent tester of the queue's fixes. Fifty writers with `wait_for_turn` took 80 ms for a turn, and waited up to 4.4 s. When ten writers with turns of 3.6 s joined, 46 and 47 of the fifty waited over 30 s (E19).

| Version | Longest wait of a fast writer, in each run on real processes |
|---|---|
| 0.2.0 | 50.4 s |
| Before the fix of K22 | 12.5 s, 12.5 s |
| With it | 42.0 s, 42.3 s |
| Now | 16.1 s, 17.0 s |

**Cause.** Fast writers pass older slow ones only during a pause, one at a time. The fix of [K22](k022-http-writers-on-a-delayed-node.md) shortened the pauses to 50 ms at first, which admits one of them.

**Fix.** Fast and new clients have the same target of 25 s. Once one has waited for half of it, and would miss it in the order of arrival, the pause has room for its turn and for the fast turns ahead of it.

**Failed attempt.** Making room from the start of the wait undid the fix of K22 beside 50 fast writers: five slow ones needed 68 s.

**Test.** Both cases of `TestShortenedPausesLetFastWritersCommitWithin30Seconds` failed before the fix.

**Cost.** Beside 50 fast writers, five slow ones need 35 s instead of 31 s, and ten over 70 s instead of 59 s. Beside 5 or 20, five still need 29 s.
