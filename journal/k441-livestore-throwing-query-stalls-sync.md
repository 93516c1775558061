# K441: a throwing query stalls a LiveStore development build

Status: open

**Found** by an independent tester of the LiveStore fixes. Outside production, sync stalled with a `ParseError` if a materializer's query throws for a missing row that the previous event creates, in one run of a property test.

**Cause.** Not confirmed. The leader may hash each pulled event against the state before its page.

**Fix.** None was tried.

**Test.** The repository has none.
