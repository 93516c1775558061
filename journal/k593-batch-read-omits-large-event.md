# K593: A batch read omits a large event from every response

Status: fixed

**Found** by an independent tester of the read paths. With an event of 900 KB on a third node, ten responses of 5 KB each lacked its store and that node's later ones. Script: `serving/batch-read-omits-large-event`.

**Cause.** Each node gets a share of the page, and only the node of the first range may exceed it. The unused shares went to nobody.

**Fix.** A node reports how many ranges it has left unread. While a quarter of the page is free, and for up to eight rounds, they are requested again with the free space. The first of them may exceed its share, so each round makes progress.

A limit of 1 s instead of the rounds brought the bug back on slow nodes: on a saturated machine under the race detector, every response for a minute had 12 of 30 stores.

**Cost.** Each further round passes the read barriers again. It was not measured.

**Test.** `TestBatchReadFillsItsPageBeyondTheShareOfANode`.
