# The topics of a device's own events

## Problem

Blocks and frames carry no topics, so a device without a subscription guessed those of its own confirmed events: the sent version's if the open chain had the logged record, else the original's, and none for an event of another storage. Outcomes reported the guess, and a recovery committed it ([K494](k494-recovery-drops-topics.md), [K495](k495-recovery-reverts-replaced-topics.md)).

## Options

None but the last was built, so the costs are computed.

| Option | Result |
|---|---|
| Topics in all blocks and frames | 34 B more for each event of a depot, on 53, for every device. |
| The node adds a connection's own topics to each block | It must decode the backlog once for each connection, which shared streams exist to avoid. |
| Store each replacement before its push | A write in the path of an offer. It does not help after a reinstallation. |
| Repeat the rebase function at the confirmation | Exact only for pending events, and only while the app is unchanged. |
| Store "unknown", and ask over HTTP later | A stored state in both SDKs, wrong outcomes meanwhile, and unresolved events for apps without topics if the server is lost first. |
| Reconnect with a flag that adds topics | A second storage with the same client ID would cause a reconnect for each of its events. |
| **Ask on the connection before applying the event** | Chosen. No stored state, and no moment at which a wrong value is visible. |

[`spec/topics.md`](../spec/topics.md#own-topics) has the rule. A device asks only if its own pushes do not determine the topics, so one that stays open never asks. An answer covers up to 32,768 events, and the node decodes only blocks with topics.

## Wrong guesses

- The first version pushed and answered offers only in a flush without a request. In seed 9 of the simulator, a clone on a slow link committed so often that every flush had one, and 49 events got no outcome in 60 s. The device now also pushes between an answer and the frames that waited for it.
- That was not enough. In seed 222, the waits made each replay of such a device too late for its offer. So no wait may recur on the live path: the first request for another storage's event now makes the node announce that client's topics before each frame. Announcing them to every device would cost a copy of each frame with an own event.
- "The last sent version has the logged record" is not enough. An earlier chain, an earlier process or a copy of the storage can have pushed the same record with other topics. Each has a step in `topics_lookup.txt` or `topics_stream.txt`.

## Cost

One round trip for a keyed event that was pushed before the device was first live, that another storage has committed, or whose versions had different topics. A recovery and a reinstallation take one for each 32,768 events of the log, and the node reads those blocks twice. An app with this SDK needs upgraded nodes, which is the documented order. The browser bundle grew by about 1 KB gzipped.
