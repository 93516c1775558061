# K441: a throwing query stalls a LiveStore development build

Status: upstream

**Found** by an independent tester of the LiveStore fixes. Outside production, sync stalled with a `ParseError` if a materializer's query throws for a missing row that the previous event creates, in one run of a property test.

**Cause.** The leader hashes each pulled event against the state before its page. With LiveStore alone and its mock backend, a page of two such events left the head at 0, and at 2 in production.

**Fix.** None. `docs/livestore.md` lists it.
