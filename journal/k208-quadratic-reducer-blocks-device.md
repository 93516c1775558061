# K208: timing a reducer that is quadratic in `seq` blocks the device for over a minute

Status: open

An independent tester of the fixes found it. It is a gap in the fix of [K198](k198-seq-timing-blocks-device.md). On a log of 3,000 events, a TypeScript device committed one event with a key, whose reducer had two nested loops up to `seq`. The outcome took 68 s in one run and over 80 s in another, on a loaded machine. With one loop up to `seq` it took 3 s, and with release 0.2.0 it took 62 ms. Go has the same rule, but was not run.

**Cause,** by reading. The first timed run, at `seq` plus 2,048, takes 2.8 times the normal duration, which is within the limit of four times. The next value is at least 16 times as high. That assumes a linear loop, but this one takes at least 256 times as long, and runs three times.

**Fix.** Not attempted. A growth factor of 2 for a reducer that takes over 1 ms would bound such a step.

**Workaround.** Give such events the whole-store scope, for which the SDKs do not try other values of `seq`.

**Test.** `repro/sdk/quadratic-reducer-blocks-device`.
