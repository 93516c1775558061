# The scope and the timeout of a turn

## Problem

One HTTP client that asked for turns and never used them stopped its whole store. A turn had no scope, so it rejected pushes with other keys and queued those with an empty list. Its timeout doubled with each miss, up to 8 s, which is beyond the 5 s that a queued push waits before a 503.

## Options

1. **Give a turn the scope of its push.** This removes the harm for keyed turns, but not for whole-store ones: an event that passes such a turn makes its push stale, whatever its own scope.
2. **Let events with an empty list pass every turn.** Rejected without a run: a whole-store writer would starve on any store with telemetry.
3. **Cap the timeout below 5 s.** Rejected: it ends the 503s, but a slow writer loses the 8 s that P7 gives it, and the others still wait for seconds.
4. **Separate slow clients from absent ones.** A miss does not say which of the two a client is, but a late push with the token does. So a miss halves the timeout, and any push with the token sets it to twice the time taken.

We took 1 and 4. Turns with independent scopes hold positions together, or an unused one would still delay the turns of other keys. A turn never passes an earlier one that it conflicts with, so wide scopes do not starve. A replay may choose other keys each time ("claim the next free job"), and no keyed turn would then ever fit; such a client's next turn covers the store.

## Measurements

Three nodes on one machine, 60 s, one run each. One client loops on `wait_for_turn` and never uses a token. Another pushes 100 events/s, alternately with `[]` and with a new key.

| The idle client's scope | Version | 200 | 409 | 503 | p99, ms | Maximum, ms |
|---|---|---|---|---|---|---|
| One key | 4a471a4 | 4,849 | 709 | 144 | 5,002 | 5,006 |
| One key (option 1 acts) | new | 5,712 | 0 | 0 | 4 | 13 |
| Whole store | 4a471a4 | 4,852 | 709 | 144 | 5,002 | 5,005 |
| Whole store (option 4 acts) | new | 5,616 | 90 | 0 | 176 | 995 |

The first unused whole-store turn of each client ID still costs the others 1 s.

## A starved holder

Simulator seed 20022764 (at commit 35a3865) starved a client without any fault. The events that waited behind its turn filled the store's limit, so its push was refused for overload. The turn then expired as a miss, and the penalty doubled each time. A push with a turn is now exempt from that limit, and a refusal ends a turn without a penalty.
