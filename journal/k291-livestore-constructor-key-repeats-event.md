# K291: a LiveStore event with the key `constructor` is pushed again without end

Status: fixed

Found by an independent tester of the clients. An app commits one event with the args `{"constructor": {"name": "ACME"}}`. The control names the key `contractor`.

The log has 329 to 376 copies after 3 s, in 2 of 2 runs, and 150 with 0.2.0. The control held in 2 of 2.

## Cause
LiveStore 0.4.0 recognizes its confirmed event with `deepEqual`, which first compares `a.constructor` and `b.constructor` by identity. With an object or array under that key, the two always differ. The leader takes the confirmation for another event, rebases and pushes again. The provider's `hasSameContent` uses the same function. By reading, the keys `valueOf` and `toString` make it throw.

## Fix
The provider compares args as JSON values. With the placeholders of [K290](k290-livestore-equal-commit-is-lost.md), neither the leader nor a session passes args to `deepEqual`. That also replaces the special case for absent args.

## Test
"args with the keys of Object's methods apply once" in `sdk/livestore/test/store.test.ts`.
