# K229: a former owner tab stays `connecting` beside a tab of 0.2.0

Status: fixed

**Found** by an independent tester of the clients, with random faults on tabs of both releases. It is the rest of [K77](k077-resumed-tab-stays-connecting.md), on a store without traffic.

**Cause.** After the loss of the ownership, the tab asks for its successor's state with `ping`. An owner of 0.2.0 answers that with `pong`, which has no state.

**Fix.** A tab that gets a `pong` while it lacks the owner's state sends `join`, which 0.2.0 answers with the state. Sending `join` after every term was rejected: two tabs whose reducers fail would pass the ownership back and forth.

**Test.** "a former owner becomes live" in `sdk/client/test/tab-faults.test.ts` imitates the answer. The script that found it, with the code of 0.2.0, passed too.
