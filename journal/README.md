# Journal

The journal records the design decisions and the bugs. Its entries describe the code at the time of their writing, and the [manual](../README.md#documentation) describes it as it is.

## Decisions

Each entry has the problem, the options with their measurements, what failed, and the reason for the choice.

### Ordering and conflicts

- [Contention: the rebase queue](contention.md)
- [The burst and the queue's window](burst-window.md)
- [A queue policy for all devices](queue-policy.md)
- [The queue after a degraded node](queue-recovery.md)
- [The tail of the rebase queue](queue-tail.md)
- [Flushes of a long rebase queue](queue-flushes.md)
- [The default scope and the links' limit](queue-near-the-limit.md)
- [The rebase queue under overload](queue-overload.md)
- [Long backlogs of the rebase queue](queue-long-backlogs.md)
- [The scope and the timeout of a turn](turn-scopes.md)
- [Replay that follows what changed](incremental-replay.md)
- [Uploads during catch-up](uploads-during-catch-up.md)
- [Atomic commits](atomic-commits.md)
- [The boundaries of atomic commits in event IDs](event-id-boundaries.md)
- [The deduplication index](deduplication.md)
- [Conflicts for any base](conflict-index.md)
- [Progress in the rebase queue](queue-progress.md)
- [A window that follows the rate of commits](queue-window.md)

### Replication and failures

- [Replication](replication.md)
- [Recovery of restarted replicas](recovery.md)
- [Restarts while a node is down](exclusion.md)
- [A majority without its disks, and two stalls](lost-majority.md)
- [An empty or known-old disk is no evidence](lost-disks-are-no-evidence.md)
- [Stated identity](stated-identity.md)
- [Signed positions, proven losses and cuts](signed-positions-and-cuts.md)
- [Changing a group's voters](membership-changes.md)
- [Rebuilds that converge](rebuilds.md)
- [Placement](placement.md)
- [Replica sets](replica-sets.md)
- [Degraded nodes](degraded-nodes.md)
- [The devices of a lost node](lost-node.md)
- [Growth of a single node needs an assertion](growth-needs-an-assertion.md)

### Storage and backups

- [Storage](storage.md)
- [No disk read on the loop](disk-reads.md)
- [A damaged or foreign data directory](data-directory.md)
- [Full disks, quotas and placement by size](full-disks-and-quotas.md)
- [Erasing deleted stores](erasure.md)
- [Commit times beside the records](commit-times.md)
- [Backup and restore](backup.md)
- [The archive](archive.md)
- [Eviction](eviction.md)
- [A takeover that does not copy the history](takeover-from-summaries.md)
- [The generation of a store](store-generation.md)
- [Conditional deletions](conditional-deletion.md)
- [What a purge depends on](purge-conditions.md)
- [When the archive's deletion ends](archived-deletion.md)
- [What a restore returns while a store's timeline changes](restore-point.md)
- [Pacing pushes at the bucket's rate](push-pacing.md)
- [The order of uploads, and equal shares for paced pushes](upload-order-and-push-shares.md)

### A node's cost and latency

- [The node loop, and the link between relay and leader](node-loop.md)
- [The packages of a node](node-packages.md)
- [Shards of the leader](leader-shards.md)
- [One interval and one budget](scheduler.md)
- [Epochs](epochs.md)
- [The cost of an epoch](cost-of-an-epoch.md)
- [Choosing what to batch](slow-fan-out.md)
- [Fan-out](fan-out.md)
- [The cost of an event](cost-per-event.md)
- [Many small stores](small-stores.md)
- [Allocations and mark work](allocations.md)
- [The runtime's monitor thread](runtime-monitor.md)
- [What separates a node from its roofline](node-roofline.md)
- [The fleet's tail](fleet-tail.md)
- [Relaying against steering](relaying.md)
- [Steering devices to their store's leader](steering-to-leaders.md)
- [The cost of a TLS connection](tls-connections.md)
- [Encoding events by their structure](structured-encoding.md)

### Overload and catch-up

- [One admission control](admission.md)
- [Admission in front of a slow leader](slow-leaders.md)
- [An overload that raises its own target](window-target.md)
- [Why a storm's last devices are last](storm-tail.md)
- [Isolation from large pushes and reconnect loops](isolation.md)
- [One memory account](memory-account.md)
- [A higher p99 under overload than commit 4a471a4](overload-comparison.md)
- [Catch-up and admission](catch-up.md)
- [Encoding a backlog once](shared-streams.md)
- [A storm on saturated cores](storm-admission.md)
- [Garbage collections in a storm](storm-garbage.md)
- [The storm and the fleet on separate machines](storm-on-separate-machines.md)
- [Overload through many stores](wide-overload.md)
- [What a storm's budget is spent on](storm-lane.md)
- [A budget for a storm on a nearly full machine](storm-budget.md)
- [The handshakes of a failover](failover-handshakes.md)

### HTTP, tokens and the command line

- [Tokens and browsers](tokens.md)
- [Rights by event type](event-rights.md)
- [Schemas](schemas.md)
- [Marks on malformed events](event-marks.md)
- [Failures that looked like success](incomplete-responses.md)
- [Bulk import, export and pages](bulk-transfer.md)
- [Running `lineal push` again](push-resumption.md)
- [The fleet-wide export](fleet-export.md)
- [Platforms](platforms.md)

### Views, streams and topics

- [How rebase interacts with cursors and streams](streams.md)
- [Ending an event that nobody knows](unknown-stream-message.md)
- [Queries that cost their result](queries.md)
- [Reducer versions](reducer-versions.md)
- [`seq` behind a method](seq-behind-a-method.md)
- [Two silent wrong answers that an app could cause](stale-decisions-and-shared-views.md)
- [Snapshots of the view](view-snapshots.md)
- [Can a view snapshot outlive its history?](view-snapshot-history.md)
- [Topics](topics.md)
- [Topics in the TypeScript SDK, and the server's remainder](topics-typescript.md)
- [The topics of a device's own events](own-topics.md)

### Devices

- [The TypeScript SDK](typescript-sdk.md)
- [One behavior in two SDKs](sdk-parity.md)
- [React Native and Hermes](react-native.md)
- [Refusing the SDKs of 0.1.0 and 0.2.0](refusing-old-sdks.md)
- [The Go SDK's storage](client-storage.md)
- [The lock of a SQLite file in Node.js](sqlite-lock-in-node.md)
- [Device storage under faults](device-storage-faults.md)
- [Full device storage](full-device-storage.md)
- [A stored client ID never changes](fixed-client-id.md)
- [Keeping a device's events through a restore](device-recovery.md)
- [Recovery in place, with a list of unresolved events](recovery-in-place.md)
- [A second connection before the first is given up](second-connection.md)
- [A hung node and quiet stores](contact-interval.md)
- [Knowing whether a view is current](freshness.md)
- [A browser on a poor link](browser-on-poor-link.md)
- [An outdated tab showed a part of another tab's commit](outdated-tab-shows-foreign-commit.md)
- [The dispatch board](dispatch-board.md)
- [The LiveStore provider](livestore.md)
- [Exact LiveStore rebases, and pending events that fail in one](livestore-exact-rebase.md)
- [Reading a client's earlier events after a snapshot](own-event-backfill.md)
- [Torn sectors in a device's SQLite file](sqlite-torn-sectors.md)

### Testing

- [Checking a history](checker.md)
- [The simulator](simulator.md)
- [Simulated tabs](simulated-tabs.md)
- [Black-box audit of the promises](promise-audit.md)
- [One black-box checker](one-black-box-checker.md)
- [Faults in ordinary set-ups: the tests on 0.3.0](ordinary-setups.md)
- [A WebKit test hung before it had opened its second page](webkit-driver-hang.md)
- [Loosened tests of the clients](loosened-tests-clients.md)
- [Loosened tests of the nodes](loosened-tests-nodes.md)
- [Loosened tests of the rebase queue and the audit's probes](loosened-tests-queue.md)
- [Review of the tests that changed after 0.3.0](loosened-tests-0.4.0.md)
- [The final check of 0.4.0](final-check-0.4.0.md)
- [Tests that were removed after 0.3.0](removed-tests-0.4.0.md)

### Benchmarks

- [The limits, against 0.4.0](limits-benchmark.md)
- [The load generator](harness.md)
- [Lean devices](lean-devices.md)
- [Generators for the whole fleet](fleet-generators.md)
- [A fleet run without an operator, on fewer cores](unattended-fleet.md)
- [The fleet at full size](full-fleet.md)
- [Where the fleet's time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [Timing every interface](interfaces.md)
- [Comparing with NATS JetStream](peer-comparison.md)
- [What the fixes of 0.3.0 cost together](cost-of-the-fixes.md)
- [What the redesigns of 0.4.0 cost the depot](cost-of-stated-facts.md)
- [What slowed the Go SDK in 0.3.0, and the generator since](sdk-and-generator-cost.md)
- [0.4.0 beside 0.3.0](release-0.4.0-benchmark.md)
- [What the fixes after 0.4.0 cost in speed](cost-of-fixes-after-0.4.0.md)

## Bugs

Each file `kNNN-*.md` records one bug: who found it, how it showed, its cause, the fix with its failed attempts, its test and its cost. Names such as G4 are [promises](../repro/promises.md). K1 to K110 were known in version 0.2.0, and K138 is unused. The other files each record a design decision, with its options and measurements.

| Bug | Status | Subject |
|---|---|---|
| [K1](k001-late-push-under-former-client-id.md) | fixed | An event could apply twice after `clientId` replaced a random ID |
| [K2](k002-push-ids-shared-between-clusters.md) | fixed | A resumed `push` stored duplicates after a push to another cluster |
| [K3](k003-full-quota-discards-uncounted-events.md) | fixed | Events that a full quota discarded were missing from `unrecoverableCount` |
| [K4](k004-owner-without-stored-term.md) | fixed | At a full quota, a former owner tab was not fenced |
| [K5](k005-sqlite-lock-across-network-namespaces.md) | fixed | Two Node.js processes in different network namespaces could both own a SQLite file |
| [K6](k006-overwrite-during-transaction.md) | fixed | An overwrite of a device's SQLite file during a transaction went unnoticed |
| [K7](k007-older-tab-decides-newer-commit.md) | fixed | An older reducer could decide the commit of a suspended tab with a newer one |
| [K8](k008-upgraded-storage-reports-has-synced.md) | fixed | A storage of release 0.1.0 reported `hasSynced` during its first sync |
| [K9](k009-view-older-than-pending-commit.md) | fixed | After a reload, the view could be older than the one on which a pending commit was made |
| [K10](k010-second-history-after-empty-start.md) | fixed | Initial nodes that started empty acknowledged a second history |
| [K11](k011-old-disks-on-a-majority.md) | impossible to prevent | Old disk copies on a majority, or empty disks on all nodes, went unnoticed |
| [K12](k012-old-disk-beside-wiped-voter.md) | fixed | An old disk beside a wiped former voter revived a stale history |
| [K13](k013-recovered-event-dropped-after-timeout.md) | fixed | An acknowledged event is dropped if its dependency returns after 1 to 24 hours |
| [K14](k014-refusal-repeated-as-drop.md) | fixed | After a crash, a refusal is reported again as a drop |
| [K15](k015-infinite-numbers-and-gateway-errors.md) | fixed | TypeScript stores `[1e999]` as `[null]`, and a gateway's error counts as a node's |
| [K16](k016-livestore-erases-pending-events.md) | fixed | `reportsBackendIdMismatch` erased pending events |
| [K17](k017-late-commit-omitted.md) | fixed | A later recovery snapshot silently omits a commit of the old storage |
| [K18](k018-store-scope-livelock.md) | **partly fixed** | In store scope, a depot committed almost nothing while its nodes lacked bandwidth |
| [K19](k019-overload-of-the-nodes.md) | fixed | Overloaded nodes starved devices |
| [K20](k020-running-majority-waits.md) | **open** | A partition with a running majority waits for a missing node |
| [K21](k021-leader-change-restarts-slow-wait.md) | fixed | Each leader change restarted a slow link's wait |
| [K22](k022-http-writers-on-a-delayed-node.md) | **partly fixed** | HTTP writers that keep using a delayed node wait over 30 s on a contended store |
| [K23](k023-unused-turns-block-writers.md) | fixed | Unused turns under new client IDs blocked a store's writers |
| [K24](k024-commits-refused-after-upload.md) | fixed | Firefox refused commits for over 60 s after a full quota had been uploaded |
| [K25](k025-stopped-tab-blocks-commits.md) | **open** | A tab that is stopped inside a transaction blocks the other tabs' commits |
| [K26](k026-replacement-waits-for-reads.md) | fixed | One slow read stalled a node's Raft writes while a replica was replaced |
| [K27](k027-wiped-node-with-departed-seeds.md) | fixed | A wiped node whose `--join` named only removed nodes could not start |
| [K28](k028-lagging-stream-starves-writes.md) | **partly fixed** | A lagging stream downloaded events again and starved the device's writes |
| [K29](k029-reducer-needs-lazy-events.md) | fixed | A reducer that needs its author's earlier lazy events delays a replay |
| [K30](k030-conflict-blocks-later-commits.md) | fixed | One real conflict in a recovery blocks later commits for 1 to 24 hours |
| [K31](k031-livestore-writers-wait-for-turns.md) | upstream | With 300 LiveStore writers, 115 to 147 had no commit in 20 s |
| [K32](k032-unexplained-stall-and-exits.md) | fixed | An unexplained stall, silent exits and a timeout |
| [K33](k033-large-blocks-exceed-budget.md) | **partly fixed** | Large blocks exceed a small budget, and stalled streams delay other stores' reads |
| [K34](k034-active-stores-exceed-their-share.md) | fixed | Only restores waited for the release of active stores, and snapshots took untraced memory |
| [K35](k035-imports-bypass-push-window.md) | fixed | Imports and replays bypassed the window for large pushes |
| [K36](k036-jwks-accepts-token-without-audience.md) | fixed | A node with a JWKS URL accepted the provider's tokens without `aud` |
| [K37](k037-local-user-takes-sqlite-lock.md) | fixed | Any local user could block the opening of a Node.js SQLite file |
| [K38](k038-documents-disagree.md) | fixed | Pages of the manual disagreed |
| [K39](k039-snapshot-worker-exits-in-upgrade.md) | fixed | The snapshot worker exited when it met a 0.1.0 node |
| [K40](k040-stream-skips-events.md) | fixed | A live stream and `lineal tail` silently skipped batches |
| [K41](k041-next-block-skips-events.md) | fixed | `next-block` skipped events, and a permanent URL had different contents |
| [K42](k042-checkpoint-past-callback.md) | fixed | A Go device permanently lacks events after a kill during a snapshot download |
| [K43](k043-backup-splits-refusal.md) | fixed | After a restore, every backup failed, the scan stopped the partition, and `accept-data-loss` erased it |
| [K44](k044-assert-leaves-one-copy.md) | fixed | A true `assert-disk-current` and one lost disk emptied most stores |
| [K45](k045-assert-revives-old-history.md) | **partly fixed** | After `assert-disk-current`, the missing node revived the earlier history |
| [K46](k046-grown-node-old-disk.md) | fixed | A disk copy from before a single node grew overwrote the cluster's history |
| [K47](k047-join-with-foreign-directory.md) | fixed | `--join` served the data directory of another cluster |
| [K48](k048-second-data-loss-stale-relay.md) | fixed | After a second `accept-data-loss`, a node served the lost history |
| [K49](k049-livestore-misses-history-mismatch.md) | fixed | A LiveStore client ahead of a restored server got no `history_mismatch` |
| [K50](k050-atomic-commit-split.md) | fixed | A TypeScript device that catches up shows part of an atomic commit |
| [K51](k051-copy-with-new-client-id.md) | fixed | A copied file that got a new client ID applied its pending events twice |
| [K52](k052-resumed-tab-applies-twice.md) | fixed | After a full quota, a resumed tab applied its commits twice |
| [K53](k053-recovery-loses-start-view.md) | fixed | A recovery loses the app's start view |
| [K54](k054-recovery-drops-before-dependency.md) | fixed | A recovered event is dropped while the log still lacks its dependency |
| [K55](k055-recovery-splits-atomic-commit.md) | fixed | A recovery commits part of an atomic commit |
| [K56](k056-refusal-reported-as-drop.md) | fixed | Under contention, a refusal is reported as a drop |
| [K57](k057-tab-receipts-lose-outcomes.md) | fixed | A suspended tab's receipts lost their outcomes |
| [K58](k058-false-conflict-after-key-eviction.md) | fixed | With a small memory budget, independent pushes got a false conflict |
| [K59](k059-filtered-stream-never-ends-event.md) | fixed | A filtered pending stream never ends an event whose replacement leaves the filter |
| [K60](k060-bounded-reader-passes-head.md) | fixed | A reader's bounded stream passes its initial head after a failure |
| [K61](k061-turn-holders-oversize-commit.md) | fixed | Valid pushes of turn holders made the leader discard its intact replica as damaged |
| [K62](k062-truncated-table-not-damage.md) | fixed | A table file that was truncated under a running node failed reads indefinitely, and nothing reported it |
| [K63](k063-single-node-damage-stops-partition.md) | fixed | On a single node, one damaged block stopped all stores of its partition, and the status counted none as unavailable |
| [K64](k064-assert-interrupted-by-restart.md) | fixed | A restart during `assert-disk-current` left partitions that it could not resume |
| [K65](k065-reset-partition-unreachable.md) | fixed | A partition that `accept-data-loss --gone` had recreated was reachable only through its leader |
| [K66](k066-stale-peer-address.md) | fixed | A wiped node dialed its peers' former addresses and never recovered |
| [K67](k067-distant-node-never-promoted.md) | fixed | A distant node was not promoted again while a store was busy |
| [K68](k068-endless-handovers-to-distant-node.md) | fixed | Handovers to a distant node never ended |
| [K69](k069-refill-livelock-on-slow-link.md) | fixed | The refill of an empty disk never ended at 20 Mbit/s |
| [K70](k070-large-retry-overloaded.md) | fixed | With the smallest memory budget, the retry of a large push got 503 for ever |
| [K71](k071-wide-turn-blocks-other-keys.md) | fixed | A turn with over 1,024 keys blocked all other keys |
| [K72](k072-independent-event-waits.md) | **partly fixed** | An independent event waited for a whole-store turn, and got 503 from a healthy node |
| [K73](k073-push-paused-node.md) | fixed | `lineal push` neither failed over nor failed while a node was paused |
| [K74](k074-drop-blocks-outcomes-after-restore.md) | fixed | A drop from before a restore blocks all later outcomes |
| [K75](k075-stopped-on-removed-event.md) | fixed | A device stays stopped on a malformed event that a restore has removed |
| [K76](k076-recovery-fixes-random-client-id.md) | fixed | After a recovery, a random client ID cannot be replaced |
| [K77](k077-resumed-tab-stays-connecting.md) | fixed | A former owner tab stayed `connecting` after it resumed |
| [K78](k078-replay-without-seq.md) | fixed | Stale edits commit if the reducer stores `seq` |
| [K79](k079-removed-initial-nodes-second-history.md) | fixed | Removed initial nodes that started empty acknowledged a second history beside the running cluster |
| [K80](k080-store-cursor-reveals-foreign-stores.md) | fixed | List cursors named the stores outside the token's prefix |
| [K81](k081-push-commits-after-token-expiry.md) | fixed | Events that were sent after the token's expiry committed |
| [K82](k082-null-prefix-widens-token.md) | fixed | A `null` in a token's prefix list permitted every client ID or type |
| [K83](k083-store-cursor-exhausts-memory.md) | fixed | List requests with a malformed cursor exhausted a node's memory |
| [K84](k084-outcomes-body-exhausts-memory.md) | fixed | Malformed `outcomes` requests took nearly twice the memory budget |
| [K85](k085-feed-followers-block-all-devices.md) | fixed | One token's feed readers kept the devices of all stores from connecting |
| [K86](k086-many-keys-stall-node.md) | fixed | Two pushes with many conflict keys stalled every store of a node for 7 s |
| [K87](k087-store-cursor-exceeds-nginx-limit.md) | fixed | Behind nginx, the list stopped at 54,780 of 200,000 stores, and the snapshot worker silently missed stores |
| [K88](k088-store-list-cursor-too-long.md) | fixed | A node refused the list cursor that it had issued |
| [K89](k089-store-list-repeats-stores.md) | fixed | The store list repeated stores after a leader change |
| [K90](k090-silent-node-stalls-change-feed.md) | fixed | One silent node delayed the change feed of all partitions by 9 s |
| [K91](k091-next-block-drops-query-parameters.md) | fixed | The redirect of `next-block` ended in 401, 403 or a false `history_mismatch` |
| [K92](k092-restored-mark-beyond-head.md) | fixed | After a restore, devices passed an event that no operator had marked |
| [K93](k093-push-killed-before-exit.md) | fixed | A `push` that was killed just before its exit stored every event twice on the rerun |
| [K94](k094-push-discards-new-event.md) | fixed | After a successful rerun, `push` took a new event for a duplicate |
| [K95](k095-export-overwrites-foreign-file.md) | fixed | `export -o` erased a foreign file beside a checkpoint of size 0 |
| [K96](k096-export-resumes-edited-file.md) | fixed | `export -o` resumed a file that was changed before its last 4 KiB |
| [K97](k097-utf16-surrogate-replaced.md) | fixed | `push` and `import` replaced an unpaired surrogate in UTF-16 input |
| [K98](k098-piped-import-repeated-id.md) | fixed | A piped import with a repeated ID omitted valid lines and named no line |
| [K99](k099-deleted-store-serves-marks.md) | fixed | `GET marks` answered 200 for a deleted store |
| [K100](k100-close-repeats-callbacks.md) | fixed | After a clean `close`, TypeScript repeats completed callbacks and never makes later ones |
| [K101](k101-slow-callback-freezes-tabs.md) | fixed | A slow `onConfirmed` freezes the other tabs |
| [K102](k102-stopped-tab-cancels-go-offline.md) | fixed | After a reducer error, a second tab cancelled `goOffline` and `startOffline` |
| [K103](k103-receipt-waits-block-event-loop.md) | fixed | Concurrent `receipt.wait()` calls blocked the event loop for a quadratic time |
| [K104](k104-livestore-example-duplicates-row.md) | fixed | The example of `docs/livestore.md` duplicated a row after a rebase |
| [K105](k105-second-data-loss-unreachable.md) | fixed | After a second `accept-data-loss`, a ready node could not reach the partition |
| [K106](k106-slow-turn-holder-blocks-store.md) | fixed | One slow HTTP writer held a store all the time |
| [K107](k107-idle-store-state-exceeds-budget.md) | fixed | The state of idle stores exceeded the memory budget |
| [K108](k108-large-block-on-slow-link.md) | fixed | A push of 4 MB never reached a device at 200 kbit/s |
| [K109](k109-live-device-starves-behind-backlogs.md) | fixed | A live device starved while 300 others uploaded their backlogs |
| [K110](k110-deletion-discards-only-replica.md) | fixed | Deleting a damaged store on a single node stopped its partition, and `accept-data-loss` emptied the intact stores |
| [K111](k111-recovery-reproduces-old-history.md) | fixed | A recovery that reproduces the lost history strands the recovered storage's commits |
| [K112](k112-expired-certificate-prevents-failover.md) | fixed | One node's expired certificate stopped the command line and the Go SDK's HTTP reads |
| [K113](k113-node-without-keys-refuses-valid-tokens.md) | fixed | A node that started during a JWKS outage was ready and answered 401 to valid tokens |
| [K114](k114-migrated-storage-adopts-client-id.md) | fixed | A migrated storage with a chosen ID of 12 characters is taken over by another client |
| [K115](k115-large-push-stops-slow-cluster.md) | fixed | One large push over a slow link stopped the other stores |
| [K116](k116-large-block-unreadable-over-slow-link.md) | fixed | A node without a replica could never read a large block over a slow link to its peers |
| [K117](k117-missing-format-marker.md) | fixed | A node that lost Pebble's format marker failed every start, and was not rebuilt |
| [K118](k118-turn-waiters-lock-out-turn-holder.md) | fixed | HTTP pushes that waited for a turn kept its holder from pushing |
| [K119](k119-filtered-stream-blocks-sync.md) | fixed | A filtered pending stream blocks the page for 10 s |
| [K120](k120-passed-events-lost-on-takeover.md) | fixed | A tab lost `passedEvents` when it became the owner |
| [K121](k121-stream-hangs-after-reducer-error.md) | fixed | A Go stream of a store that a reducer error has stopped never ends |
| [K122](k122-backup-behind-nginx-fails-with-paused-node.md) | fixed | A backup through nginx failed while one node was paused |
| [K123](k123-address-change-beside-failed-node.md) | fixed | A node that changed its address while another was down stopped the cluster for good |
| [K124](k124-https-redirect-to-http.md) | fixed | The SDKs followed an HTTP redirect from https to http |
| [K125](k125-old-disk-revives-single-replica.md) | fixed | With one replica, the old disk of a drained node revived its moved partitions |
| [K126](k126-livestore-void-event-applies-twice.md) | fixed | A LiveStore event without args applied twice after a restart |
| [K127](k127-log-catch-up-collapses-on-slow-link.md) | fixed | The catch-up from the log collapsed on a slow link |
| [K128](k128-sole-replica-waits-for-unrelated-node.md) | **open** | With one replica, a restarted node's partitions wait for the node of the metadata group |
| [K129](k129-feed-ends-on-deposed-leaders-heads.md) | fixed | The change feed ended on a deposed leader's heads, and showed a deleted store as live |
| [K130](k130-nginx-hides-cut-response-from-http-1-0.md) | fixed | Through nginx, a cut response looked complete to an HTTP/1.0 client |
| [K131](k131-independent-event-waits-after-reopen.md) | fixed | After a restart, an event without conflicts waited for the whole catch-up |
| [K132](k132-livestore-stalls-after-restore.md) | fixed | A LiveStore event stayed pending after a restore, without an error |
| [K133](k133-restart-waits-for-unrelated-node.md) | withdrawn | Two voters that restart together, one on an empty disk, wait for failed nodes |
| [K134](k134-drain-returns-early.md) | fixed | `drain` reported a node as drained, and the advised `remove` was refused |
| [K135](k135-push-rerun-after-other-success.md) | fixed | A rerun of `push` stored its lines twice if another push had succeeded in between |
| [K136](k136-refusal-through-old-gateway.md) | fixed | During an upgrade, a refusal was reported as a drop |
| [K137](k137-copy-commits-dropped-event.md) | fixed | A copy of a file with another client ID commits an event that was dropped |
| [K139](k139-seq-probe-hangs-reducer.md) | fixed | A reducer with a loop up to `seq` hung the device |
| [K140](k140-lookup-clears-added-keys.md) | fixed | A conflict lookup could clear keys that it had not looked up |
| [K141](k141-rate-limit-discards-queued-events.md) | fixed | At its rate limit, a contended store committed a third of that rate |
| [K142](k142-client-ids-move-thresholds.md) | fixed | New client IDs moved a store's thresholds, and let a silent device hold the queue |
| [K143](k143-push-rerun-stays-refused.md) | fixed | After `event_refused`, every rerun of `push` was refused |
| [K144](k144-snapshot-recreates-moved-storage.md) | fixed | A recovery snapshot of a closed store created its moved file again, and the recovery lost every event |
| [K145](k145-second-recovery-drops-before-dependency.md) | fixed | A second recovery dropped an acknowledged event without waiting for its dependency |
| [K146](k146-late-commit-dropped-before-dependency.md) | fixed | A late commit of the old storage was dropped without waiting for its dependency |
| [K147](k147-recovery-repeats-events-of-copy.md) | fixed | A recovery committed again the events that a copy had pushed as another client |
| [K148](k148-old-disk-after-data-loss.md) | fixed | After `accept-data-loss`, an old disk revived a partition that had moved or grown |
| [K149](k149-assertion-with-old-disks.md) | fixed | `assert-disk-current` did not end the wait of disks that are older than their peer files |
| [K150](k150-store-rate-starves-distant-clients.md) | fixed | At a store's rate limit, the nearest clients took the whole rate |
| [K151](k151-reset-waits-for-gone-nodes.md) | fixed | A restart during `accept-data-loss --gone` left partitions waiting for the gone nodes |
| [K152](k152-event-commits-below-predicted-seq.md) | fixed | An event committed below its predicted `seq`, where its reducer failed on every device |
| [K153](k153-repair-of-two-nodes.md) | fixed | The repair of two damaged nodes stopped partitions |
| [K154](k154-unrelated-push-deletes-saved-ids.md) | fixed | An unrelated `push` deleted the saved IDs of a failed one |
| [K155](k155-backup-start-fails-behind-nginx.md) | fixed | The first request of `backup` failed behind nginx while a node was paused |
| [K156](k156-non-utf8-arguments-replaced.md) | fixed | The command line replaced the bytes of arguments that were not UTF-8 |
| [K157](k157-admin-ignores-unknown-fields.md) | fixed | The admin endpoints ignored unknown fields and parameters |
| [K158](k158-unavailable-stores-fill-the-lane.md) | fixed | Reads of unavailable stores blocked the history of all others |
| [K159](k159-learner-keeps-half-a-substitution.md) | fixed | A power loss and a lost disk during an assertion left no electable replica |
| [K160](k160-catch-up-splits-atomic-commit.md) | fixed | Catch-up cut a large atomic commit, and views showed a part of it |
| [K161](k161-pauses-of-other-keys-add-up.md) | fixed | The pauses after slow turns on different keys added up |
| [K162](k162-rate-limit-starves-turn-holder.md) | fixed | At a store's rate limit, HTTP writers could not use their turns |
| [K163](k163-independent-push-starves-behind-backlogs.md) | fixed | An HTTP push with empty scopes starved behind the devices' backlogs |
| [K164](k164-refused-commit-ends-own-log.md) | fixed | After one refused commit, a tab kept no event for a recovery |
| [K165](k165-resumed-tab-loses-uploaded-commits.md) | fixed | At a full quota, a resumed tab's view lost the owner's uploaded commits |
| [K166](k166-full-released-storage-refuses-commits.md) | fixed | A full browser storage of release 0.2.0 never freed space |
| [K167](k167-firefox-storage-fails-after-quota.md) | fixed | In Firefox, a full quota could fail a tab's storage until it was reopened |
| [K168](k168-nginx-refuses-dot-segments.md) | fixed | Nginx refused the requests for a store ID such as `../../../x` |
| [K169](k169-push-rerun-needs-outcomes.md) | fixed | A rerun of `push` failed against nodes of 0.1.0 |
| [K170](k170-large-message-hides-slow-node.md) | **partly fixed** | Large messages hid a node's slow network |
| [K171](k171-large-push-fails-on-slow-detour.md) | fixed | A large push over a slow detour got 503 on every attempt |
| [K172](k172-backup-overloads-slow-links.md) | fixed | `backup` and `restore` failed on slow links between the nodes |
| [K173](k173-truncated-log-of-single-node.md) | fixed | A single node silently lost the events of a truncated write-ahead log |
| [K174](k174-liveness-probe-aborts-repair.md) | fixed | The liveness probe aborted every long repair |
| [K175](k175-restore-keeps-substitution-watermark.md) | fixed | After a restore of all disks, a restart waited for an excluded node |
| [K176](k176-four-replicas-need-another-assertion.md) | **partly fixed** | With four replicas, each restart needs another `assert-disk-current` |
| [K177](k177-repair-fills-half-full-disk.md) | fixed | The repair of a disk that is more than half full fills it |
| [K178](k178-large-replays-wait-in-window.md) | fixed | Large replays waited in the push window, and a contended store nearly stopped |
| [K179](k179-slow-read-blocks-other-stores.md) | fixed | With a small budget, one slow disk read blocked the log reads of all stores |
| [K180](k180-livestore-commit-during-rebase.md) | fixed | LiveStore lost commits that overlapped a rebase |
| [K181](k181-eviction-starves-slow-writer.md) | fixed | The release of idle state forgot a missed turn, and a slow HTTP writer starved |
| [K182](k182-stop-at-full-quota-loses-events.md) | fixed | After a mismatch at a full quota, a store forgot acknowledged events before its recovery snapshot |
| [K183](k183-existing-storage-ignores-snapshot.md) | fixed | An existing storage silently ignored a recovery snapshot |
| [K184](k184-empty-scope-fails-by-seq.md) | fixed | An event with an empty scope committed at a `seq` on which its reducer failed |
| [K185](k185-ready-during-catch-up-after-failover.md) | fixed | A failover made a node ready while it was still catching up |
| [K186](k186-invalid-token-takes-store-rate.md) | fixed | Pushes with an invalid token took a store's whole rate |
| [K187](k187-independent-pushes-lock-out-turn-holder.md) | fixed | Pushes with empty scopes kept a turn's holder from pushing |
| [K188](k188-rate-credit-for-new-events.md) | fixed | A WebSocket client could exceed the rates |
| [K189](k189-refused-events-are-charged-again.md) | fixed | Each refused event made a backlog count against the rates again |
| [K190](k190-status-fails-behind-nginx.md) | fixed | `status` and `admin` failed behind nginx while a node was paused |
| [K191](k191-added-node-not-found.md) | fixed | `admin remove` did not find a node that had just been added |
| [K192](k192-rerun-after-refusal-is-silent.md) | fixed | After `event_refused`, each rerun of `push` was silent for 100 s |
| [K193](k193-callback-lag-after-reopen.md) | fixed | Go reported no `CallbackLag` while `OnConfirmed` repeated events before the cursor |
| [K194](k194-hedged-uploads-fill-slow-link.md) | fixed | The hedged copies of an upload filled a slow link |
| [K195](k195-livestore-pushes-after-replaced-event.md) | fixed | After a restore, a LiveStore event committed without the event before it |
| [K196](k196-earlier-block-ends-late-wait.md) | fixed | An earlier wait's blocked commit ended the wait of a late commit |
| [K197](k197-repeated-restore-writes-alias-again.md) | fixed | After a restore that was interrupted twice, every backup failed |
| [K198](k198-seq-timing-blocks-device.md) | fixed | In a long log, timing a loop up to `seq` blocked the device for minutes |
| [K199](k199-evicted-node-discards-needed-entry.md) | fixed | An evicted node discarded the same large entry for ever |
| [K200](k200-abandoned-admin-request-executes.md) | fixed | A node executed an abandoned admin request after its pause |
| [K201](k201-concurrent-turns-exceed-rate.md) | fixed | Concurrent pushes with valid tokens put a store minutes ahead of its rate |
| [K202](k202-rekeyed-turn-starves-at-rate-limit.md) | fixed | At a store's rate limit, a writer whose replay changed its keys starved |
| [K203](k203-forbidden-retry-reports-wrong-kind.md) | fixed | The retry of a dropped event with a forbidden type reported the wrong kind |
| [K204](k204-cut-off-node-repeats-admin-request.md) | fixed | A cut-off node repeated an abandoned `drain`, and a paused one executed an abandoned `add` |
| [K205](k205-livestore-leader-tab-closes.md) | fixed | Closing the tab of LiveStore's leader loses the later commits of another tab |
| [K206](k206-livestore-gap-stops-pull.md) | fixed | A LiveStore database with a gap in its pending events silently stops pulling |
| [K207](k207-imported-copy-applies-twice.md) | fixed | After an export and an import, a copy of a file commits an event again |
| [K208](k208-quadratic-reducer-blocks-device.md) | fixed | Timing a reducer that is quadratic in `seq` blocks the device for over a minute |
| [K209](k209-catch-up-skips-after-shared-block.md) | fixed | A catch-up left a gap after a shared block, and devices had to connect again |
| [K210](k210-small-independent-pushes-fill-requests.md) | fixed | Small pushes with empty scopes behind a turn locked out its holder and other stores |
| [K211](k211-slow-ids-hold-store-against-fast-turns.md) | **open** | Six client IDs with turns of 0.9 s hold a store all the time against fast turns |
| [K212](k212-livestore-shutdown-discards-commits.md) | fixed | LiveStore's shutdown discards queued commits |
| [K213](k213-interrupted-repair.md) | fixed | A kill during the repair of a file discarded the intact replicas |
| [K214](k214-rebuild-ignores-metadata.md) | fixed | Repairs discarded every replica of the metadata group |
| [K215](k215-loss-ignores-damaged-replica.md) | fixed | `accept-data-loss` lost the readable events of a damaged replica |
| [K216](k216-late-request-accepts-later-loss.md) | fixed | A late `accept-data-loss --yes` accepted a later loss |
| [K217](k217-late-join-registers-removed-node.md) | fixed | A paused node executed an abandoned join, and registered a removed node again |
| [K218](k218-livestore-killed-leader-loses-commits.md) | fixed | A killed LiveStore leader lost stored commits |
| [K219](k219-lagging-replica-omits-marks.md) | fixed | `GET marks` omits an acknowledged mark |
| [K220](k220-nginx-refuses-long-redirect.md) | fixed | Nginx answers 502 to `next-block` with a large `access_token` |
| [K221](k221-turn-waiters-refuse-independent-pushes.md) | fixed | Waiters for a key caused the refusal of small pushes with empty scopes |
| [K222](k222-unrelated-clients-shorten-pauses.md) | fixed | Clients that a pause did not delay shortened it |
| [K223](k223-short-pauses-delay-fast-writers.md) | fixed | Shortened pauses made fast HTTP writers wait over 30 s |
| [K224](k224-confirmed-event-reported-as-dropped.md) | fixed | A pending stream reports a confirmed event as dropped |
| [K225](k225-snapshot-discards-offline-events.md) | fixed | After a snapshot, the latest events are not readable offline |
| [K226](k226-slow-read-blocks-loads.md) | fixed | A slow read of maintenance blocks the loading of other stores |
| [K227](k227-reopen-refuses-client-id.md) | fixed | A single tab cannot replace its random client ID during a close |
| [K228](k228-restored-failure-stops-partition.md) | fixed | After a restore, a repeated failure annotation fails every backup and stops the partition |
| [K229](k229-resumed-tab-beside-old-owner.md) | fixed | A former owner tab stays `connecting` beside a tab of 0.2.0 |
| [K230](k230-stalled-move-shares-domain.md) | fixed | During a node's outage, a move lets one failure domain commit alone |
| [K231](k231-list-misses-unlisted-leader.md) | fixed | After a cancelled move, the store list and the feed miss partitions that have a leader |
| [K232](k232-export-beyond-until-seq.md) | fixed | `export -o --until-seq` succeeded on a file with later events |
| [K233](k233-restore-through-a-buffering-tunnel.md) | fixed | `restore` never progressed through a slow tunnel that buffers uploads |
| [K234](k234-refused-removal-executes-later.md) | fixed | A refused `admin remove` took effect later |
| [K235](k235-repeated-drain-never-ends.md) | fixed | Repeated requests kept `admin drain` waiting for an empty node |
| [K236](k236-released-storage-drops-recovered-event.md) | fixed | A recovery in a released storage dropped an event without waiting |
| [K237](k237-snapshot-skips-uploaded-events.md) | fixed | A snapshot skipped the events that a browser had uploaded at a full quota |
| [K238](k238-timing-blocks-backlog-push.md) | fixed | Timing the reducer for a backlog blocked the device for most of a minute |
| [K239](k239-domain-failure-during-move.md) | fixed | The failure of one domain during a drain stops partitions |
| [K240](k240-stalled-moves-block-rebuild.md) | fixed | Moves that cannot finish stop the rebuild of other partitions |
| [K241](k241-livestore-shutdown-kills-shared-worker.md) | fixed | A LiveStore tab that shuts its store down stops the other tabs |
| [K242](k242-livestore-starting-tab-blocks-leader.md) | fixed | A LiveStore tab that starts while the leader's tab closes blocks the next leader |
| [K243](k243-failed-jwks-fetch-refuses-valid-tokens.md) | fixed | A failed JWKS fetch after a key rotation gave 401 to valid tokens |
| [K244](k244-token-without-kid-causes-no-fetch.md) | fixed | After a key rotation, tokens without `kid` got 401 for up to 10 minutes |
| [K245](k245-slow-donor-blocks-loss.md) | fixed | A slow read of a damaged replica made `accept-data-loss` fail every time |
| [K246](k246-merge-skips-new-stores.md) | fixed | The merge skipped the new stores after an unreadable head |
| [K247](k247-damaged-source-outranks-donor.md) | fixed | Of two damaged replicas, `accept-data-loss` kept the older one |
| [K248](k248-recovery-commands-fail-behind-nginx.md) | fixed | `accept-data-loss --yes` and `assert-disk-current` kept failing behind nginx |
| [K249](k249-unanswered-poll-ends-upload.md) | fixed | One unanswered progress poll ends a slow upload |
| [K250](k250-typescript-worker-on-a-slow-uplink.md) | fixed | The TypeScript snapshot worker never publishes over a slow uplink |
| [K251](k251-snapshot-events-never-finish.md) | fixed | A snapshot never finishes on a link that breaks every 500 KB |
| [K252](k252-snapshot-downloads-excess-events.md) | fixed | A snapshot downloads 60 MB of events to retain 1 MiB |
| [K253](k253-restored-device-omits-final-message.md) | fixed | After a restore of the device, a shown event gets no final message |
| [K254](k254-retry-denies-accepted-loss.md) | fixed | `accept-data-loss --yes` denied a loss that it had accepted |
| [K255](k255-pauses-omit-the-wait-for-devices.md) | fixed | Beside devices on slow links, shortened pauses made fast HTTP writers wait over 30 s |
| [K256](k256-timing-starves-contended-backlog.md) | fixed | Timing the reducer starved a backlog beside another writer |
| [K257](k257-stopped-devices-leave-status.md) | fixed | Without a majority, stopped devices leave `status STORE` |
| [K258](k258-new-controller-restarts-rebuild-delay.md) | fixed | Each new controller starts the rebuild delay again |
| [K259](k259-livestore-session-starves.md) | fixed | A LiveStore session with queued commits starves beside other writers |
| [K260](k260-repeated-apply-reads-disk.md) | fixed | A follower's slow loads stalled every partition under memory pressure |
| [K261](k261-blocked-open-delays-other-database.md) | fixed | A blocked open delays another database of the same store |
| [K262](k262-livestore-reopen-during-shutdown.md) | fixed | A LiveStore store that reopens during its shutdown has two leaders |
| [K263](k263-marks-fail-during-upgrade.md) | fixed | Marks fail during an upgrade while one replica is down |
| [K264](k264-livestore-starting-tab-misses-rebase.md) | fixed | A starting LiveStore tab misses a rebase if the leader's tab closes |
| [K265](k265-parallel-uploads-below-minimum-rate.md) | fixed | A worker's parallel uploads fall below the node's minimum rate |
| [K266](k266-parts-expire-during-upload.md) | fixed | A snapshot's first parts expire during a long upload |
| [K267](k267-moved-group-refuses-assertion.md) | fixed | After a drain during an outage, the returned node cannot substitute for a voter |
| [K268](k268-restarted-controller-forgets-silences.md) | fixed | A restarted controller starts the rebuild delay again |
| [K269](k269-slow-reads-keep-leaderships.md) | fixed | A node whose disk is slow only for reads keeps its leaderships |
| [K270](k270-other-keys-hide-the-wait-for-devices.md) | fixed | Turns on another key cancelled the fix of K255 |
| [K271](k271-snapshot-stalls-on-large-block.md) | fixed | A snapshot never finishes on an unstable link after large pushes |
| [K272](k272-raised-retained-size-skips-snapshot.md) | fixed | With a `RetainedSize` of 8 MiB, a device ignores a smaller snapshot |
| [K273](k273-stream-confuses-chosen-event-ids.md) | fixed | A pending stream takes another client's event for its own |
| [K274](k274-merge-fills-disk.md) | fixed | The merge of `accept-data-loss` filled the disk of the last intact replica |
| [K275](k275-loss-accepted-before-reset-is-durable.md) | fixed | `accept-data-loss` exited 0 before its reset was durable |
| [K276](k276-slow-atomic-commit-starves.md) | fixed | A Go atomic commit with keys and a slow reducer starves beside another writer |
| [K277](k277-upgraded-node-misses-leader.md) | fixed | A node that is upgraded from 0.2.0 keeps a map without the unassigned leader |
| [K278](k278-livestore-tab-repeats-batch.md) | fixed | A LiveStore tab commits a batch twice after the leader's tab shuts down |
| [K279](k279-livestore-tab-starts-during-rebase.md) | fixed | A LiveStore tab that starts during the leader's rebase stops |
| [K280](k280-livestore-next-leader-cannot-open-files.md) | fixed | The next LiveStore leader cannot open its files after a shutdown |
| [K281](k281-livestore-unknown-event-resets-head.md) | fixed | After an event of an unknown type, a LiveStore tab loses its commits or repeats events |
| [K282](k282-join-ignores-cluster-name.md) | fixed | With `--join`, a node serves the directory of a cluster with another name |
| [K283](k283-one-authors-request-for-each-open.md) | fixed | After 100 offline opens, a device sends 100 requests before its first push |
| [K284](k284-cached-token-refuses-commit.md) | fixed | A cached token gets a commit refused although the app has the right |
| [K285](k285-restart-loses-snapshot-events.md) | fixed | A restart loses the downloaded events before a snapshot |
| [K286](k286-uploaded-events-read-restarts.md) | fixed | The read of the events uploaded at a full quota starts again after each cut |
| [K287](k287-repeated-loss-command-denies-loss.md) | fixed | A repeated `accept-data-loss` denied the loss that the failed first run had accepted |
| [K288](k288-merge-aborts-snapshot.md) | fixed | A queued merge could abort the installation of a snapshot |
| [K289](k289-livestore-start-repeats-client-event.md) | fixed | A guarded LiveStore session applies client-only events twice at each start |
| [K290](k290-livestore-equal-commit-is-lost.md) | fixed | A new LiveStore log takes an earlier equal event for its own commit |
| [K291](k291-livestore-constructor-key-repeats-event.md) | fixed | A LiveStore event with the key `constructor` is pushed again without end |
| [K292](k292-livestore-publishes-removed-client-event.md) | fixed | A LiveStore client-only event of a removed type blocks pushes, and is then published |
| [K293](k293-livestore-failed-commit-stalls.md) | fixed | A LiveStore leader whose COMMIT fails stalls without an error |
| [K294](k294-livestore-backlog-starves.md) | **partly fixed** | A LiveStore leader with a large backlog starves beside another writer |
| [K295](k295-substitution-shares-domain.md) | fixed | A substitution promotes a node of a voter's failure domain |
| [K296](k296-drain-counts-lost-node.md) | fixed | `admin drain` counts lost nodes as successors, and waits for ever |
| [K297](k297-leftover-voter-stalls-drain.md) | fixed | The voter that a cancelled move has left stalls later drains |
| [K298](k298-assertion-denies-resumed-replicas.md) | fixed | `assert-disk-current NODE` prints "0 replicas" after a lost answer |
| [K299](k299-old-peer-files-block-growth.md) | fixed | An earlier cluster's peer files block the growth of a single node |
| [K300](k300-restore-of-all-disks-waits.md) | fixed | After the documented restore of all disks, the cluster waits for no node |
| [K301](k301-livestore-event-stream-ends.md) | fixed | `store.events()` ends silently when the LiveStore leader's tab closes |
| [K302](k302-refill-overflows-disk.md) | fixed | The refill of a wiped disk overflowed its volume |
| [K303](k303-low-disk-fails-snapshot-worker.md) | fixed | One replica with little free space keeps the snapshot worker failing |
| [K304](k304-added-nodes-skip-full-disks.md) | fixed | Added nodes take no replicas from nearly full disks |
| [K305](k305-block-download-repeats-events.md) | fixed | One response of `GET blocks` repeats events |
| [K306](k306-unreachable-node-never-rebuilt.md) | fixed | A node that no peer can reach is never rebuilt |
| [K307](k307-unreachable-joined-node-is-ready.md) | fixed | A joined node that no peer can reach is ready |
| [K308](k308-livestore-tab-with-another-token.md) | fixed | A LiveStore tab with another token shuts down when the leader's tab closes |
| [K309](k309-livestore-snapshot-lock-remains.md) | fixed | A kill after a guarded open leaves a LiveStore database locked |
| [K310](k310-livestore-ignores-marks.md) | fixed | A LiveStore device does not pass a marked event |
| [K311](k311-deleted-directory-keeps-acknowledging.md) | **partly fixed** | A node keeps acknowledging after its data directory was deleted |
| [K312](k312-sealed-block-missing-after-kill.md) | fixed | A sealed block's URL gets 404 after a crash |
| [K313](k313-feed-head-decreases-during-upgrade.md) | fixed | During an upgrade, a store's head in the change feed decreases |
| [K314](k314-stopped-device-loses-connection.md) | fixed | A stopped device loses its connection while no replica answers |
| [K315](k315-feed-repeats-unchanged-stores.md) | fixed | The change feed repeats partitions once 131,072 stores have changed |
| [K316](k316-drain-discards-excluded-replica.md) | fixed | A drain during an outage discards replicas of the excluded node |
| [K317](k317-unfinished-copy-refuses-assertion.md) | fixed | `assert-disk-current` refuses while a move's destination has no copy |
| [K318](k318-livestore-failed-repair-is-skipped.md) | fixed | A LiveStore store continues after a failed repair of its state |
| [K319](k319-learner-follows-deposed-leader.md) | fixed | The source of a move keeps following a leader that has stepped down |
| [K320](k320-too-few-domains-refuse-drain.md) | fixed | With fewer failure domains than replicas, drains and assertions are refused |
| [K321](k321-deletion-frees-no-space.md) | fixed | A deletion freed no space on a nearly full disk |
| [K322](k322-slow-reads-hide-slow-syncs.md) | fixed | Slow reads on all nodes hid the slow syncs of one |
| [K323](k323-livestore-reopen-hangs-in-firefox.md) | fixed | A LiveStore store that reopens after its shutdown hangs in Firefox |
| [K324](k324-livestore-lock-breaks-reset.md) | fixed | The snapshot lock breaks LiveStore's reset |
| [K325](k325-livestore-removed-type-hides-stale-state.md) | fixed | A pending LiveStore event of a removed type hides a state that missed a page |
| [K326](k326-livestore-kill-during-rebuild.md) | fixed | A kill during LiveStore's rebuild leaves a wrong view for good |
| [K327](k327-crash-loop-prevents-rebuild.md) | fixed | A node in a crash loop is never rebuilt |
| [K328](k328-compaction-timeout-panics.md) | fixed | The timeout of a manual compaction made Pebble panic |
| [K329](k329-livestore-restored-device-repeats-event.md) | fixed | A restored LiveStore device pushes a rebased event again |
| [K330](k330-livestore-rebuild-ignores-mark.md) | fixed | A marked event that an older LiveStore app stored as unknown stops its next version |
| [K331](k331-wiped-voter-confirms-old-membership.md) | fixed | A substituted voter and one empty disk acknowledge a second history |
| [K332](k332-finished-swap-refuses-assertion.md) | fixed | With too few failure domains, an assertion is refused at the end of a move |
| [K333](k333-drops-request-takes-seconds.md) | fixed | `POST drops` with many ID prefixes takes seconds of processor time |
| [K334](k334-scan-misses-cached-block.md) | fixed | The scan missed a damaged block that was in the block cache |
| [K335](k335-snapshots-to-full-disk-lack-backoff.md) | fixed | Snapshots to a node without room were repeated without a backoff |
| [K336](k336-empty-destination-hides-loss.md) | fixed | One lost disk during a rebuild stops partitions, and no command resumes them |
| [K337](k337-admin-exceeds-retry-timeout.md) | fixed | Without a metadata leader, admin commands take 34 s to fail |
| [K338](k338-catching-up-stream-omits-stale.md) | fixed | A stream that reads history on an isolated node omits `stale` |
| [K339](k339-stalled-calls-block-peer-replies.md) | fixed | Stalled peer calls delay a node's reads of other stores |
| [K340](k340-livestore-second-leader-shutdown-stalls-tabs.md) | fixed | A LiveStore tab that shuts down soon after it became the leader stalls the others |
| [K341](k341-accepted-loss-deletes-damaged-copy.md) | fixed | A node deletes the last copy of events after `accept-data-loss` |
| [K342](k342-empty-crash-loop-prevents-rebuild.md) | fixed | A crash loop with an empty directory prevents the rebuild |
| [K343](k343-sqlite-reader-after-copy.md) | fixed | After an app copies its open SQLite file, a SQLite reader corrupts the file |
| [K344](k344-exposed-copy-revives-old-history.md) | fixed | An old disk copy that its watermarks have exposed revives an earlier history |
| [K345](k345-partial-deletion-frees-no-space.md) | fixed | A deletion frees no space in a larger database on a nearly full disk |
| [K346](k346-repair-creates-second-cluster.md) | fixed | A node in repair and two wiped peers create a second cluster |
| [K347](k347-moved-damaged-copy-creates-second-cluster.md) | fixed | A restart without `db.damaged` creates a second cluster |
| [K348](k348-waiting-repair-exits-under-pushes.md) | fixed | A repair that waits for room exits under pushes |
| [K349](k349-second-repair-deletes-damaged-copy.md) | fixed | A second repair deletes the earlier `db.damaged` |
| [K350](k350-livestore-commit-after-reset.md) | fixed | After LiveStore's reset, a store accepts commits and never stores them |
| [K351](k351-rebuild-deletes-last-copy.md) | fixed | A node that returns during its rebuild deletes the last copy |
| [K352](k352-repair-stops-node-with-last-copy.md) | fixed | A node restarts for a repair while its open files hold the last copy |
| [K353](k353-deleted-manifest-goes-unnoticed.md) | fixed | A deleted manifest is noticed only at the next start |
| [K354](k354-recovery-commits-dropped-event.md) | fixed | A TypeScript recovery commits an event that was dropped |
| [K355](k355-recovery-after-atomic-commit-stalls.md) | fixed | After one atomic commit, a recovery takes quadratic time |
| [K356](k356-pauses-prevent-rebuild.md) | fixed | A node that keeps pausing is never rebuilt |
| [K357](k357-stalled-disk-prevents-rebuild.md) | fixed | A node whose disk stalls for good is never rebuilt |
| [K358](k358-new-controller-refuses-removal.md) | fixed | A new controller refuses to remove a dead node |
| [K359](k359-status-advises-starting-running-node.md) | fixed | The status advises starting a node that runs |
| [K360](k360-resumed-owner-receipts-hang.md) | fixed | The receipts of a resumed owner tab never settle |
| [K361](k361-large-calls-block-peer-replies.md) | fixed | Stalled writes of snapshot parts delay a node's reads of other stores |
| [K362](k362-one-store-takes-all-upload-slots.md) | fixed | One store's slow or stalled uploads delay a worker's other snapshots |
| [K363](k363-reused-address-duplicates-node-id.md) | fixed | A reused peer address gives two running nodes one ID |
| [K364](k364-reused-seed-address-stops-nodes.md) | fixed | Running nodes exit when another cluster uses their seed's former address |
| [K365](k365-retired-machine-joins-former-cluster.md) | fixed | A retired machine joins its former cluster instead of its seed |
| [K366](k366-wiped-node-takes-dead-node-id.md) | fixed | A node at a dead node's address takes that node's ID after a lost disk |
| [K367](k367-replaced-node-with-moved-seed.md) | fixed | A replaced machine cannot join after its seeds have moved |
| [K368](k368-dev-returns-to-first-port.md) | fixed | `lineal dev` does not start on its first port after a run on another |
| [K369](k369-drop-lookup-blocks-live-stream.md) | fixed | An unanswered `POST drops` blocks a live stream |
| [K370](k370-empty-nodes-cut-off-survivors.md) | fixed | Stopped nodes that no majority needs make all running nodes unready |
| [K371](k371-large-push-overflows-peer-queues.md) | fixed | With a small budget, one large push makes other stores' pushes fail |
| [K372](k372-resumed-tab-keeps-replaced-client-id.md) | fixed | A resumed tab keeps a replaced client ID, and commits an event twice |
| [K373](k373-upgraded-predecessor-disk-is-accepted.md) | fixed | A cluster accepts the disk of an upgraded predecessor |
| [K374](k374-livestore-aborted-open-keeps-lock.md) | fixed | A LiveStore store hangs after a signal has aborted its opening |
| [K375](k375-slow-reducer-livelocks-tabs.md) | fixed | With a slow reducer, tabs livelock in a catch-up |
| [K376](k376-cut-link-stops-store-list.md) | fixed | In a large cluster, a cut link stops the store list and the change feed |
| [K377](k377-slow-link-fails-requests.md) | fixed | Over one very slow link, ready nodes fail a third of the stores |
| [K378](k378-distant-nodes-split-votes.md) | fixed | Between distant nodes, a failover takes up to 25 s |
| [K379](k379-removal-hides-missing-replica.md) | fixed | Removing a dead node hides the missing replica |
| [K380](k380-uniform-stall-starts-rebuild.md) | **partly fixed** | A stall of all disks starts rebuilds |
| [K381](k381-empty-voter-cancels-rebuild.md) | fixed | A voter that keeps losing its disk cancels its own rebuild |
| [K382](k382-livestore-ignores-early-abort.md) | fixed | A LiveStore store that reopens after an early abort has two leaders |
| [K383](k383-livestore-mark-misses-failure.md) | fixed | A LiveStore device does not pass two kinds of marked events |
| [K384](k384-livestore-shared-session-id.md) | fixed | Two LiveStore sessions with one sessionId lose equal commits |
| [K385](k385-shm-directory-breaks-file-copies.md) | fixed | A directory at `PATH-shm` breaks copies and deletions of a device's files |
| [K386](k386-suspended-node-misleads-status.md) | fixed | The status counts on a node that has suspended replication |
| [K387](k387-full-disk-error-names-missing-copy.md) | fixed | The error of a full disk names a damaged copy that does not exist |
| [K388](k388-restart-waits-for-suspended-node.md) | fixed | Restarted nodes wait for a node that has suspended replication |
| [K389](k389-listed-disk-cannot-move.md) | fixed | A node's listed disk is refused at a new address |
| [K390](k390-join-takes-id-of-moved-node.md) | fixed | A join takes the ID of a running node that has left its address |
| [K391](k391-replaced-disk-never-gets-placement.md) | fixed | A replaced disk keeps running, because it never gets the map |
| [K392](k392-hooks-split-atomic-commit.md) | fixed | Two React hooks show half of an atomic commit |
| [K393](k393-serverless-owner-blocks-sync.md) | fixed | A tab without a server keeps the other tabs offline |
| [K394](k394-slow-callback-livelocks-tabs.md) | fixed | With a slow callback, tabs livelock in a catch-up |
| [K395](k395-running-imports-starve-others.md) | fixed | Running imports make the imports into other stores fail |
| [K396](k396-import-timeout-ignores-progress.md) | fixed | An import that makes progress fails at its second interruption |
| [K397](k397-wiped-container-takes-other-id.md) | fixed | A wiped node replaces the stopped node whose address it gets |
| [K398](k398-small-append-waits-for-every-backlog.md) | fixed | A small append waited for every partition with a backlog |
| [K399](k399-repair-ignores-file-deleted-while-waiting.md) | fixed | A repair ignores a file that is deleted while it waits |
| [K400](k400-accepted-loss-waits-for-suspended-node.md) | fixed | Partitions wait for a suspended node after an accepted loss |
| [K401](k401-empty-disk-adopts-foreign-identity.md) | fixed | An empty disk adopts the identity of a predecessor |
| [K402](k402-sqlite-reader-enters-during-open.md) | fixed | A copy during a Node.js open admits a SQLite reader |
| [K403](k403-reopen-locked-beside-worker-threads.md) | fixed | Beside other worker threads, a closed SQLite file is briefly still locked |
| [K404](k404-livestore-reload-changes-session-id.md) | fixed | A duplicated LiveStore tab gets the original's session at a reload |
| [K405](k405-outdated-tab-recovery-loses-commit.md) | fixed | A recovery in an outdated tab loses another tab's commits |
| [K406](k406-paused-machine-votes-after-replacement.md) | fixed | A paused machine votes after its replacement, and events are lost |
| [K407](k407-damaged-container-cannot-start.md) | fixed | A joined node with a lost or damaged disk cannot start at a new address |
| [K408](k408-livestore-directory-opened-twice.md) | fixed | Two Node.js processes on one LiveStore directory break the device |
| [K409](k409-slow-voter-prolongs-elections.md) | fixed | A moving partition that needs a slow disk's vote repeats its elections |
| [K410](k410-outdated-tab-snapshot-lacks-commits.md) | fixed | An outdated tab's recovery still loses a newer tab's commits |
| [K411](k411-second-recovery-commits-dropped-event.md) | fixed | A tab that skips a recovery commits a dropped event |
| [K412](k412-serverless-tab-livelocks-owner.md) | fixed | A tab without a server livelocks an owner with a slow callback |
| [K413](k413-serverless-owner-ignores-offline.md) | fixed | Beside an owner without a server, an offline tab pushes |
| [K414](k414-livestore-duplicate-reuses-session.md) | fixed | A duplicated LiveStore tab gets a closed duplicate's documents |
| [K415](k415-exclusion-relies-on-stalled-disk.md) | fixed | A pause beside a stalled disk stops partitions that have two healthy nodes |
| [K416](k416-eventsource-from-head-skips-events.md) | fixed | In Firefox, an `EventSource` with `from=head` skips events |
| [K417](k417-push-rerun-discards-saved-ids.md) | fixed | The rerun of a push on a full disk stores its events twice |
| [K418](k418-zero-padded-number-is-octal.md) | fixed | The command line reads a zero-padded number as octal |
| [K419](k419-backup-needs-readable-parent.md) | fixed | A backup fails if its directory's parent cannot be listed |
| [K420](k420-failed-tab-keeps-ownership.md) | fixed | A tab with a failed reducer keeps the ownership after a takeover |
| [K421](k421-close-in-subscriber-skips-recovery-mark.md) | fixed | A `close` in a subscriber keeps a recovery from marking the old storage |
| [K422](k422-repair-ignores-damaged-log.md) | fixed | A node restarts for a repair although its write-ahead log is damaged |
| [K423](k423-full-quota-livelocks-tabs.md) | fixed | At a full quota, tabs with a slow callback upload nothing |
| [K424](k424-livestore-mark-counts-violations.md) | fixed | A LiveStore device misjudges the foreign keys of a marked event |
| [K425](k425-livestore-rollback-leaves-stale-query.md) | fixed | A LiveStore query keeps a row that a rebase has removed |
| [K426](k426-livestore-rebase-fails-hash-check.md) | fixed | Outside production, a LiveStore rebase shuts the store down |
| [K427](k427-old-disk-revives-moved-partition.md) | fixed | One old disk revives a moved partition with three voters |
| [K428](k428-livestore-rebase-reads-stale-cache.md) | fixed | In a LiveStore rebase, materializers read the state from before the rollback |
| [K429](k429-livestore-rebase-shifts-autoincrement.md) | fixed | A LiveStore rebase shifts the IDs of an `autoIncrement` column |
| [K430](k430-blocked-bulk-connection.md) | fixed | A blocked bulk connection gets no detour |
| [K431](k431-skipped-recovery-creates-storage.md) | fixed | A tab that skips a recovery and begins the next commits a dropped event |
| [K432](k432-cleanup-deletes-foreign-files.md) | fixed | A node deletes the operator's files in `snapshots/` |
| [K433](k433-dev-reports-another-cluster-ready.md) | fixed | `dev` reports another cluster as its own |
| [K434](k434-feed-follower-exits-behind-nginx.md) | fixed | `stores --follow` exits behind nginx while one node is paused |
| [K435](k435-livestore-single-tab-reopen-hangs.md) | fixed | Without `SharedWorker`, a LiveStore store with an event stream cannot be reopened |
| [K436](k436-livestore-worker-reopen-fails.md) | fixed | A LiveStore event stream keeps a Node.js directory locked after the shutdown |
| [K437](k437-livestore-leader-start-failure-hangs.md) | fixed | A LiveStore tab's opening hangs if its leader fails to start |
| [K438](k438-firefox-delays-reconnection.md) | **open** | Firefox delays a device's reconnection after an outage |
| [K439](k439-livestore-single-tab-waiters-deadlock.md) | fixed | Without `SharedWorker`, two waiting LiveStore tabs block each other |
| [K440](k440-livestore-unique-swap-diverges.md) | fixed | A LiveStore rebase mishandles a swap of unique values |
| [K441](k441-livestore-throwing-query-stalls-sync.md) | upstream | A throwing query stalls a LiveStore development build |
| [K442](k442-livestore-triggers-leave-stale-results.md) | fixed | SQL triggers leave stale LiveStore results |
| [K443](k443-livestore-registry-opens-twice.md) | upstream | LiveStore's registry opens a store twice |
| [K444](k444-reassigned-node-exits-after-restart.md) | fixed | A node with a reassigned ID exits after an immediate restart |
| [K445](k445-livestore-conflict-rollback-strands-commits.md) | fixed | A conflict with the resolution `ROLLBACK` strands a LiveStore device's commits |
| [K446](k446-livestore-leader-close-repeats-commit.md) | fixed | A LiveStore tab's commit was logged twice when the leader's tab closed |
| [K447](k447-livestore-write-through-query.md) | fixed | A LiveStore materializer that writes through `query` strands its device's commits |
| [K448](k448-deletion-loses-latest-events.md) | fixed | A store that was deleted under load was revived without its last events |
| [K449](k449-revival-accepts-writes-first.md) | fixed | A revived store accepted a push before it had its history |
| [K450](k450-revival-cuts-other-stores.md) | fixed | The revival of one store cut its whole partition |
| [K451](k451-missing-archive-reports-no-lag.md) | fixed | The status called a deleted archive current |
| [K452](k452-returning-node-skips-schema.md) | fixed | A node that had missed a schema committed violating events |
| [K453](k453-export-misses-lost-store.md) | fixed | An export did not report a store that a restore had lost entirely |
| [K454](k454-batch-read-serves-deleted-store.md) | fixed | An isolated node served a deleted store to a batched read |
| [K455](k455-recursive-schema-exhausts-node.md) | fixed | A recursive schema let one small event exhaust a node |
| [K456](k456-membership-change-of-another-history.md) | fixed | A node panicked on a membership change of another history |
| [K457](k457-deferred-background-device.md) | fixed | A device with batches got no outcome of a deferred push |
| [K458](k458-late-deletion-after-a-revival.md) | fixed | A late copy of a deletion deleted a revived store |
| [K459](k459-storm-blocks-all-handshakes.md) | fixed | A storm during a failover made an idle node refuse the devices of every store |
| [K460](k460-view-log-grows-under-constant-commits.md) | fixed | The view log grew without bound under constant commits |
| [K461](k461-older-tab-follows-newer-view.md) | fixed | An older tab switched to a newer reducer's view |
| [K462](k462-owner-never-replaces-reserve.md) | fixed | Other tabs could not commit after the quota had room again |
| [K463](k463-checkpoint-keeps-confirmed-commit-pending.md) | fixed | A checkpoint stored a commit both in the view and as pending |
| [K464](k464-term-begins-during-a-read.md) | fixed | A resumed owner applied the log to its successor's view |
| [K465](k465-dropped-overtakes-queue-frames.md) | fixed | A device replays on its own dropped events after its session stops being live |
| [K466](k466-earlier-manifest-deletes-evicted-events.md) | fixed | An earlier manifest made garbage of evicted events |
| [K467](k467-unmounted-archive-is-created-again.md) | fixed | Nodes evicted into a second archive under an unmounted volume |
| [K468](k468-old-retry-never-ends.md) | fixed | The retry of an evicted event got 503 for ever |
| [K469](k469-removed-replica-keeps-its-leader.md) | fixed | A removed replica kept its leader, and was deleted 40 s late |
| [K470](k470-old-disk-awaits-uncommitted-map.md) | fixed | An old disk waits for a map that only it knew to be committed |
| [K471](k471-swap-leaves-two-copies.md) | fixed | A swap leaves two copies, and one lost disk then stops the partition |
| [K472](k472-catch-up-starves-on-a-saturated-network.md) | fixed | A device never catches up while the network between nodes is saturated |
| [K473](k473-batch-read-repeats-stores.md) | fixed | A batch read returned a store's events up to three times |
| [K474](k474-stale-answer-splits-new-cluster.md) | fixed | A stale answer splits the nodes of a new cluster |
| [K475](k475-revoked-key-reports-stale-decision.md) | fixed | A revoked key made a correct decision count as stale |
| [K476](k476-query-result-keeps-old-order.md) | fixed | A query's result kept an old order of its members |
| [K477](k477-removal-trusts-report-from-before-a-move.md) | fixed | A removal trusts a report from before a cancelled move |
| [K478](k478-gradual-overload-delays-all-stores.md) | fixed | A gradual overload delays all stores |
| [K479](k479-live-outlasts-dead-connection.md) | **open** | In an idle store, the state `live` outlasts a dead connection by 22 s |
| [K480](k480-full-disk-misses-deletions.md) | **open** | Deletions do not reach a lagging node with a full disk |
| [K481](k481-offline-reload-discards-lost-events.md) | fixed | At a full quota, an offline reload discards events that a restore has lost |
| [K482](k482-busy-peers-hide-limited-links.md) | **open** | Busy peers hide a node's limited links |
| [K483](k483-damaged-peer-file.md) | fixed | One flipped bit in the peer file keeps a node from ever voting again |
| [K484](k484-livestore-new-tab-joins-old-leader.md) | fixed | A LiveStore tab of a new app version silently lacks events beside an old tab |
| [K485](k485-livestore-null-args-become-object.md) | fixed | A restart turns a pending LiveStore event's null args into {}, which stops every device |
| [K486](k486-livestore-nan-stops-all-devices.md) | fixed | A LiveStore commit with NaN is pushed as null, which stops every device |
| [K487](k487-snapshot-hides-lost-own-events.md) | fixed | After a first sync from a snapshot, a recovery neither pushes nor counts the client's earlier events |
| [K488](k488-takeover-purges-revived-store.md) | fixed | A takeover purges a revived store because of an old deletion marker |
| [K489](k489-purge-during-revival-opens-empty-store.md) | fixed | A purge during `restore --store` reopens the store empty |
| [K490](k490-resumed-revival-ignores-until.md) | fixed | After an interrupted revival, `--until` opens the store with later events |
| [K491](k491-unjoined-seed-revives-old-disk.md) | fixed | A node that has yet to join lets one old disk start a second history |
| [K492](k492-livestore-valid-commit-stays-failed.md) | fixed | A LiveStore commit that applies again is pushed as failed, and never takes effect |
| [K493](k493-livestore-reverted-tables-lack-event.md) | fixed | A LiveStore state lacks an event for good after an app version returns to earlier tables |
| [K494](k494-recovery-drops-topics.md) | fixed | A recovery after a reinstallation commits an event without its topics |
| [K495](k495-recovery-reverts-replaced-topics.md) | fixed | A recovery commits a replaced event with its original topics |
| [K496](k496-recovery-omits-removed-topics.md) | fixed | A recovery does not push the events of a topic that the device has left |
| [K497](k497-revoked-event-is-not-kept.md) | fixed | An event of a revoked topic is deleted if the app ends before its checkpoint |
| [K498](k498-go-refuses-widened-replacement.md) | fixed | Go refuses a widened replacement that TypeScript confirms |
| [K499](k499-replaced-topics-cause-no-rollback.md) | fixed | A replacement of topics causes no rollback and no isReplaced |
| [K500](k500-import-skips-other-topics.md) | fixed | An import accepts a store whose events have other topics or times |
| [K501](k501-archive-keeps-earlier-topics.md) | fixed | The archive keeps the topics and times of removed events that are committed again |
| [K502](k502-topic-stream-continues-after-renumbering.md) | fixed | A topic device's stream repeats sequence numbers after a recovery |
| [K503](k503-go-topic-stream-resets-after-crash.md) | fixed | A Go topic device's stream repeats all events after a crash |
| [K504](k504-commit-during-topic-change-is-invisible.md) | fixed | A commit during a change of topics is missing from the view |
| [K505](k505-topic-cursor-gets-history-mismatch.md) | fixed | A storage that has never had topics answers a topic cursor with history_mismatch |
| [K506](k506-empty-replica-blocks-exclusion.md) | fixed | An emptied node keeps a dead one from being excluded or removed |
| [K507](k507-stale-cache-after-revival.md) | fixed | A slow read cached the events that a revival had removed |
| [K508](k508-old-disk-serves-former-generation.md) | fixed | An old disk served a revived store's former events |
| [K509](k509-cached-block-keeps-lost-topics.md) | fixed | A cached block kept lost topics and commit times |
| [K510](k510-replica-reports-deletion-of-live-store.md) | fixed | A node that crashed during a revival called the live store deleted |
| [K511](k511-backup-during-revival.md) | fixed | A backup during a revival held the store truncated and open |
| [K512](k512-batch-read-during-revival.md) | fixed | `store-events` and the feed served a store whose revival had not ended |
| [K513](k513-old-disk-stops-after-revival.md) | **partly fixed** | An old disk never caught up after a revival |
| [K514](k514-accepted-loss-trusts-reused-numbers.md) | fixed | After an accepted loss, a reused sequence number was trusted |
| [K515](k515-earlier-timeline-accepts-reused-numbers.md) | fixed | The revival of an earlier timeline accepted reused sequence numbers |
| [K516](k516-incremental-snapshot-keeps-former-blocks.md) | fixed | An incremental snapshot kept the blocks of a former generation |
| [K517](k517-merge-opens-half-restored-store.md) | fixed | A merge of damaged replicas opened a half-restored store |
| [K518](k518-deletion-of-half-restored-store-opens-it.md) | fixed | The deletion of a half-restored store opened it for a moment |
| [K519](k519-restore-deletes-first-push.md) | fixed | A restore deleted stores whose first push was just acknowledged |
| [K520](k520-deletion-loses-unarchived-events.md) | fixed | `delete-store` destroyed events that the archive lacked (N5) |
| [K521](k521-repeated-deletion-omits-warning.md) | fixed | A repeated `delete-store` omitted the warning about its failed upload |
| [K522](k522-former-leader-confirms-upload.md) | fixed | A former leader reported a deletion's upload as complete |
| [K523](k523-late-deletion-after-revival.md) | fixed | A delayed copy of `delete-store` deleted the revived store |
| [K524](k524-upgraded-clusters-share-archive.md) | fixed | Two upgraded clusters counted as one owner of an archive |
| [K525](k525-eviction-trusts-unsynced-manifest.md) | fixed | Nodes evicted events under a manifest that a power loss undid |
| [K526](k526-clock-jump-purges-deleted-store.md) | fixed | One node's clock ended a grace period |
| [K527](k527-accepted-loss-revives-purged-store.md) | fixed | An accepted loss revived a store whose evicted events were purged (N3) |
| [K528](k528-successor-purges-evicted-events.md) | fixed | A successor purged the events that the former cluster had evicted (N3) |
| [K529](k529-accepted-loss-erases-archived-deletion.md) | fixed | An accepted loss erased a deletion from the archive |
| [K530](k530-interrupted-revival-is-never-purged.md) | fixed | An interrupted revival removed the deletion from the archive |
| [K531](k531-deleted-empty-store-cannot-return.md) | fixed | Deleting a mistyped store ID blocked it for ever |
| [K532](k532-early-revival-skips-erasure.md) | fixed | A revival just after a deletion cancelled the erasure |
| [K533](k533-quota-blocks-revival.md) | fixed | A store that has reached its quota cannot be revived |
| [K534](k534-concatenated-list-restores-deleted-store.md) | fixed | A concatenated `--deleted-stores` file brings a deleted store back |
| [K537](k537-interrupted-loss-keeps-reused-numbers.md) | fixed | An interrupted `accept-data-loss` leaves reused numbers trusted |
| [K538](k538-reset-after-conflict-trusts-reused-numbers.md) | fixed | A reset beside a conflicting history trusts reused numbers |
| [K539](k539-livestore-tab-stalls-after-renderer-crash.md) | fixed | After one LiveStore tab crashes, the others silently store and sync nothing |
| [K540](k540-interrupted-join-stops-first-node.md) | fixed | A crash during a join stops a growing cluster until an operator intervenes |
| [K541](k541-conflicting-replica-acknowledges-events.md) | **partly fixed** | A replica of another history acknowledges events that no other replica stores |
| [K542](k542-failed-sync-leaves-gap-in-log.md) | fixed | After a failed sync, a restart builds on a record that is not on the disk |
| [K543](k543-upgrade-refuses-remounted-disks.md) | fixed | After an unmounted start during the upgrade, intact disks are refused for good |
| [K544](k544-flipped-watermark-stops-partition.md) | fixed | One flipped bit in a watermark file stops a partition |
| [K545](k545-failed-sync-corrupts-device-file.md) | fixed | A failed sync, a reopen and a power loss corrupt a device's file |
| [K546](k546-silent-connection-stops-archive.md) | fixed | One silent connection stops the archive |
| [K547](k547-blocked-credential-refresh-stops-archive.md) | fixed | A blocked refresh of credentials stops the archive and the shutdown |
| [K548](k548-throttling-aborts-restore.md) | fixed | One second of throttling ends a restore |
| [K549](k549-proxy-response-counts-as-damage.md) | fixed | A proxy's response counts as damage to the archive |
| [K550](k550-refused-etag-blames-another-writer.md) | fixed | A service that refuses every If-Match is reported as another writer |
| [K551](k551-double-slash-keeps-deleted-store.md) | fixed | A prefix with // keeps deleted stores in the bucket |
| [K552](k552-empty-jwks-keeps-removed-key.md) | fixed | An empty JWKS keeps a withdrawn key valid |
| [K553](k553-removed-authority-stays-trusted.md) | fixed | A node of a removed authority keeps replicating |
| [K554](k554-batch-read-outlives-token.md) | fixed | A response outlives its token |
| [K555](k555-refused-admin-request-is-not-logged.md) | fixed | Refused admin requests leave no record |
| [K556](k556-url-token-lasts-six-minutes.md) | fixed | A token in a URL may last six minutes |
| [K557](k557-future-since-returns-earlier-events.md) | fixed | A future `since` returns earlier events |
| [K558](k558-outcomes-accepts-unknown-field.md) | fixed | A misspelled field gets the answer that no event is in the log |
| [K559](k559-export-deletes-appended-lines.md) | fixed | `export -o` deletes lines that were appended to a finished export |
| [K560](k560-push-commits-part-of-refused-file.md) | fixed | `push` commits part of a file that violates the schema |
| [K561](k561-import-rewrites-commit-times.md) | fixed | `import` silently replaces valid commit times |
| [K562](k562-size-with-decimal-comma.md) | fixed | `1,5GiB` is read as 15 GiB |
| [K563](k563-synced-misses-commit-of-other-tab.md) | fixed | `waitUntilSynced` returns while another tab's commit is pending |
| [K564](k564-pause-stalls-subscriptions.md) | fixed | A dialog or a suspension stalls subscriptions for twice as long |
| [K565](k565-watch-skips-change-after-mutation.md) | fixed | `watch` skips a change after the app has modified its result |
| [K566](k566-collection-stops-after-subscriber-error.md) | fixed | One exception stops a TanStack DB collection, which stays `ready` |
| [K567](k567-board-shows-confirmed-change-as-rolled-back.md) | fixed | The board shows a confirmed change as rolled back |
| [K568](k568-two-key-events-livelock.md) | fixed | Events with two conflict keys livelock a store |
| [K569](k569-topic-writers-starve-store.md) | fixed | Topic devices on one key starve the whole store |
| [K570](k570-returning-device-starves.md) | fixed | A returning device with a slow reducer never commits |
| [K571](k571-probes-saturate-uplink.md) | fixed | Probes fill a mobile uplink, and the device starves |
| [K572](k572-counter-starves-writers.md) | fixed | Writers of a counter wait 109 s |
| [K573](k573-validating-reducer-starves-writers.md) | fixed | A validating reducer gets its device evicted |
| [K574](k574-concurrent-pushes-lose-turn-position.md) | fixed | Two waiting pushes of one client reset each other's position |
| [K575](k575-repeated-push-starves-behind-devices.md) | fixed | A repeated push loses its position behind devices |
| [K576](k576-slow-http-client-holds-store.md) | fixed | One slow HTTP client holds a store 90% of the time |
| [K577](k577-handover-cancels-turn.md) | fixed | A leader's handover cancels a granted turn |
| [K578](k578-device-keeps-selection-after-import.md) | fixed | A device keeps its selection after an import with other topics |
| [K579](k579-reader-keeps-selection-after-import.md) | **open** | An HTTP reader's topic cursor stays valid after an import with other topics |
| [K580](k580-new-timeline-truncates-archived-store.md) | fixed | A new timeline truncated the archived store until it was uploaded again |
| [K581](k581-overload-outruns-archive.md) | fixed | Under CPU overload, a working archive fell behind without bound |
| [K582](k582-restore-omits-unarchived-events.md) | fixed | `restore --store` succeeded although the archive lacked selected events |
| [K583](k583-shutdown-skips-uploads.md) | fixed | A shutdown skipped uploads |
| [K584](k584-partial-restore-skips-partition.md) | fixed | One missing pack made a partial restore skip its partition (N2) |
| [K585](k585-leader-change-resets-archive-lag.md) | fixed | A leader change reset the archive's reported lag |
| [K586](k586-restore-returns-removed-events.md) | fixed | A restore of the cluster brought back the events that a revival had left out (N10) |
| [K587](k587-backup-waits-beyond-archive-timeout.md) | fixed | A backup's request waited 14 s for a hanging archive |
| [K588](k588-recovery-undoes-restore-until.md) | **partly fixed** | A device's recovery commits the events that `restore --until` has removed |
| [K589](k589-export-misses-lost-store.md) | **partly fixed** | An export keeps the events of a lost store without an error |
| [K590](k590-export-misses-restore-at-equal-head.md) | **partly fixed** | An export skips a restored store that has the same head again |
| [K591](k591-revived-store-refuses-commits.md) | fixed | After a revival, devices stay stopped, or refuse commits while their status has no error |
| [K592](k592-feed-hides-expired-token.md) | fixed | The feed and the export stall without an error after their token expires |
| [K593](k593-batch-read-omits-large-event.md) | fixed | A batch read omits a large event from every response |
| [K594](k594-delayed-mark-crosses-generation.md) | fixed | A delayed mark can name an event of the next generation |
| [K595](k595-add-changes-failure-domain.md) | fixed | `admin add` with a member's address moves that member to another failure domain |
| [K596](k596-five-replicas-wait-after-removal.md) | fixed | With two of five replicas down, removing a node does not end the waits |
| [K597](k597-new-learner-counts-as-lost.md) | fixed | A removal and one lost disk stop a partition that has every event |
| [K598](k598-revival-evicts-nothing.md) | fixed | A revival evicts nothing until it ends |
| [K599](k599-upgraded-revival-stays-deleted-in-archive.md) | fixed | A revival across the upgrade stays deleted in the archive |
| [K600](k600-refused-deletion-takes-effect.md) | fixed | A refused deletion takes effect later |
| [K601](k601-archive-forgets-second-deletion.md) | fixed | The archive forgets the deletion of a store that was revived before |
| [K602](k602-restored-store-stays-deleted-in-archive.md) | fixed | A store that `restore --store` has brought back stays deleted in the archive |
| [K603](k603-disaster-undoes-restore-until.md) | fixed | After a disaster, a device undoes `restore --until` |
| [K604](k604-block-url-stays-unavailable.md) | fixed | A block's permanent URL gets 503 for ever after the restore of another store |
| [K605](k605-unrelated-revival-trusts-numbers.md) | fixed | A revival from an unrelated cluster trusts old sequence numbers |
| [K606](k606-released-storage-lacks-own-events.md) | fixed | A recovery neither pushes nor counts own events that an earlier release did not keep |
| [K607](k607-recovered-events-are-reordered.md) | **open** | Recovered events return in another order, so an older write can win |
| [K608](k608-clone-commits-dropped-event-after-restore.md) | **open** | After a restore, a dropped or discarded event can still commit |
| [K609](k609-shared-seed-address-revives-old-disk.md) | fixed | A seed address that leads to the node itself revives a disk from before the growth |
| [K610](k610-reordered-seeds-revive-old-disk.md) | fixed | The same seeds in another order revive a disk from before the growth |
| [K611](k611-reused-seed-address-revives-old-disk.md) | fixed | A new node at a retired seed's address revives a disk from before the growth |
| [K612](k612-stalled-voter-hides-old-disk.md) | fixed | A voter's stalled disk lets any snapshot of the other voter pass as current |
| [K613](k613-race-detector-crashes-in-archive-tests.md) | fixed | The race detector crashes in the archive's tests |
| [K614](k614-other-keys-wait-for-counter.md) | fixed | Writers of other keys wait for a counter after one whole-store event |
| [K615](k615-restore-hides-changed-topics.md) | fixed | A restore hides an import with other topics from a device |
| [K616](k616-watch-crashes-on-shared-pointer.md) | fixed | Go's `Watch` crashes the app if a result points to a shared object |
| [K617](k617-verify-compares-all-timelines.md) | fixed | `verify` compared each timeline of a store with all others |
| [K618](k618-new-timeline-exceeds-loss-bound.md) | fixed | The first events of a large store's new timeline reached the archive late |
| [K619](k619-pushes-outrun-slow-bucket.md) | **partly fixed** | Pushes could outrun a slow bucket |
| [K620](k620-authority-rotation-fails-requests.md) | fixed | Replacing the peer authority fails pushes |
| [K621](k621-proxy-page-counts-as-upload.md) | fixed | A proxy's page counts as an uploaded pack, and the archive stays damaged |
| [K622](k622-shutdown-abandons-slow-upload.md) | fixed | A shutdown abandons an upload that makes progress |
| [K623](k623-shutdown-gives-up-after-throttling.md) | fixed | One failed request ends a shutdown's uploads |
| [K624](k624-paused-leader-resets-lag.md) | fixed | A former leader resets the archive's lag after a pause |
| [K625](k625-withdrawn-key-keeps-response.md) | fixed | A response continues after its token's key is withdrawn |
| [K626](k626-import-catch-up-exhausts-memory.md) | **open** | A node that missed an import exhausts its memory at every start |
| [K627](k627-regex-format-exceeds-memory-budget.md) | **open** | 32 pushes of 21 KB take a node past 3 GiB |
| [K628](k628-schema-check-stalls-other-stores.md) | **open** | One valid event blocks another tenant for 8 to 16 s |
| [K629](k629-turn-queue-stalls-other-stores.md) | **open** | Writers that wait for a turn in one store stall all other stores |
| [K630](k630-many-key-pushes-delay-other-stores.md) | **open** | Pushes with many conflict keys delay and fail other stores' pushes |
| [K631](k631-cursor-checks-delay-other-stores.md) | **open** | Cursor checks share one FIFO semaphore |
| [K632](k632-cold-batch-reads-fail-warm-reads.md) | **open** | Batch reads that wait for the archive make local ones fail |
| [K633](k633-marked-event-deadlocks-topic-switch.md) | **open** | A marked event and a revoked topic stop a device permanently |
| [K634](k634-upgrade-to-topic-token-stops-sync.md) | **open** | An app upgrade to topic tokens stops a device that has a pending whole-store event |
| [K635](k635-many-pending-keys-block-topic-switch.md) | **open** | Over 1,024 pending keys under a revoked prefix stop a device permanently |
| [K636](k636-count-in-rebase-exhausts-memory.md) | **open** | A count in `rebase` exhausts the memory, and no pending event uploads |
| [K637](k637-topic-device-stays-stopped-after-restore.md) | **open** | A topic device stays stopped at an event that a restore has removed |
| [K638](k638-marked-event-blocks-offline-topic-removal.md) | **open** | Removing a topic offline stops a device that has passed a marked event |
| [K639](k639-added-topic-stops-sync-in-archive-outage.md) | **open** | Adding a topic during an archive outage stops a device's sync |
| [K640](k640-background-sync-restarts-topic-download.md) | **open** | Background tasks never finish an added topic, and upload nothing |
| [K641](k641-topics-option-fails-open-on-full-disk.md) | **open** | The option `topics` makes the open fail on a full disk |
| [K642](k642-schema-integer-stops-go-devices.md) | **open** | `7.0` passes the schema and stops the example's Go reducer |
| [K643](k643-quota-blocks-mark.md) | **open** | At a quota, the event that stops all devices cannot be marked |
| [K644](k644-failing-callback-blocks-other-tabs.md) | **open** | An unfinished `onOutcome` blocks receipts and `waitUntilSynced` in the other tabs |
| [K645](k645-livestore-pushes-to-silent-node.md) | **open** | LiveStore pushes to a hung node for 130 s while others write |
| [K646](k646-go-topic-rebuild-blocks-commits.md) | **open** | In Go, the rebuild of a topic device blocks all commits and queries |
| [K647](k647-no-offline-reads-after-leaving-topics.md) | **open** | A device that returns to the whole store retains no event for offline reads |
| [K648](k648-stalled-response-is-cut-within-slack.md) | **open** | A response is cut within its 30 s of slack |
| [K649](k649-single-node-exits-on-damaged-table.md) | **open** | One flipped bit in a table file stops a single node |
| [K650](k650-bit-flip-stops-single-node.md) | **open** | One flipped bit keeps a single node from starting |
| [K651](k651-damaged-options-file-is-never-repaired.md) | **open** | A node with a damaged OPTIONS file exits at every start |
| [K652](k652-stalled-disks-raise-no-alert.md) | **open** | A total outage from stalled disks raises no alert |
| [K653](k653-shared-failure-domain-is-unreported.md) | **open** | Two replicas share a failure domain, and nothing says so |
| [K654](k654-disk-damage-raises-no-alert.md) | **open** | A disk that returns damaged data raises no alert in a replicated cluster |
| [K655](k655-restore-omits-note-after-deletion.md) | fixed | Restore --store takes a store that was deleted without a copy for complete |
| [K656](k656-concurrent-deletions-starve.md) | fixed | Concurrent deletions in one partition could wait for ever |
| [K657](k657-unresolved-events-delay-commits.md) | fixed | Unresolved events delay a recovery and every new commit |
| [K658](k658-livestore-upgrade-corrupts-null-args.md) | **open** | The upgrade from 0.4.0 turns a correct LiveStore state into a wrong one |
| [K659](k659-livestore-undefined-property-diverges.md) | fixed | A LiveStore commit with an undefined property gives its author another state |
| [K660](k660-partial-restore-opens-deleted-store.md) | fixed | A partial restore opened a store whose deletion was in a lost pack |
| [K661](k661-lost-index-hides-cut.md) | fixed | A partial restore of an earlier timeline lost its cut |
| [K662](k662-snapshot-waits-for-archive.md) | fixed | During an archive outage, a reinstalled device cannot load a snapshot |
| [K663](k663-interrupted-revival-undoes-until.md) | fixed | After an interrupted revival, the archive records `restore --until` only in part |
| [K664](k664-moved-single-node-waits.md) | fixed | A single node that has replaced another needs an assertion after every restart |
| [K665](k665-purged-revival-is-never-aborted.md) | fixed | An interrupted revival of a purged store is never aborted |
| [K666](k666-lost-manifest-loses-deletions.md) | fixed | A partial restore opened a deleted store if its partition's manifest was lost |
| [K667](k667-snapshot-is-larger-than-log.md) | fixed | A reinstalled device's snapshot downloads 30 times as much as the whole log |
| [K668](k668-rotation-fails-on-distant-links.md) | **open** | Replacing the peer authority fails pushes between distant nodes |
| [K669](k669-spare-segment-takes-injected-fault.md) | fixed | A test of the write-ahead log fails now and then |
| [K670](k670-test-copies-disk-before-first-key.md) | fixed | A test copies a disk before its first signing key is stored |
| [K671](k671-quota-test-outruns-a-node.md) | fixed | A test of quotas expects every node to know of a full prefix at once |
| [K672](k672-commit-races-topic-switch-of-another-tab.md) | **open** | A commit that races another tab's change of topics is invisible or refused |
| [K673](k673-two-tests-assume-an-idle-machine.md) | fixed | Two tests assume that a follower and a listener keep up |
| [K674](k674-late-copy-deletes-after-refusal.md) | fixed | `delete-store` reports "is not deleted", and a late copy of its request deletes the store |
| [K675](k675-livestore-boot-commit-changes-args.md) | fixed | A LiveStore commit during boot is confirmed with other args |
| [K676](k676-livestore-upgrade-corrupts-client-only-args.md) | fixed | The upgrade of LiveStore's provider corrupts the state of client-only events with null args |
| [K677](k677-many-partitions-exceed-loss-bound.md) | fixed | Paced pushes to many partitions still exceed the archive's 30 s |
| [K678](k678-devices-starve-in-paced-store.md) | fixed | Devices starve in a store that a slow bucket limits |
| [K679](k679-backfill-discards-own-events.md) | fixed | Reading one skipped event makes a browser discard most of its own events |
| [K680](k680-concurrent-uploads-time-out.md) | fixed | A backlog in many partitions never reaches a slow bucket |
| [K681](k681-slow-rush-delays-stores-near-an-equal-share.md) | **open** | A slow rush delays unchanged stores near an equal share |
| [K682](k682-large-push-starves-in-overload.md) | fixed | A quiet store's larger HTTP push never commits during an overload |
| [K683](k683-pager-test-sees-no-rebase.md) | fixed | The test of pagers can miss every rebase |
| [K684](k684-large-pushes-starve-handshakes.md) | fixed | Large pushes make TLS handshakes fail below their assured share |
| [K685](k685-token-test-has-no-slack.md) | fixed | The test of token expiry fails on a busy machine |
| [K686](k686-steady-load-near-capacity-is-slower.md) | **open** | A steady load near the capacity waits longer than before |
| [K687](k687-one-node-displaces-the-others.md) | fixed | In a long overload, one node's push window displaces the others |
| [K688](k688-storm-delays-live-events-longer.md) | **open** | A storm on nearly full nodes delays live events longer than in 0.4.0 |
