# The packages of a node

## Problem

`internal/server/node` had 71 source files and 9,020 lines. Every component embedded one `environment` with the whole `Config`, and `Backend` had become the receiver of anything that needed a leader or a replica: the archive's uploader, the eviction and the batch reads all embedded it. So no signature said what a job uses, and any goroutine could reach `loop.engine`, which only an iteration may touch.

## Options

| Option | Result |
|---|---|
| Keep one package, and prefix the files by job | The compiler checks nothing. The package had grown from 56 files to 71 in one release. |
| Packages that take the `Node`, or the old `environment` | The same coupling with more imports. |
| An interface in each package for exactly the calls that it makes | About 40 calls into the engine, each with an adapter in `node`, and no second implementation. The logic of a status or a reset would end up in the adapters. |
| **A small shared environment, a `Loop` that passes the engine to a function, and concrete collaborators as arguments** | Chosen. |

`nodeenv.Environment` has the identity, the lifetime and the published state, and no other setting. `nodeenv.Loop` has three methods, and a component sees the engine only as the parameter of a function that runs in an iteration. Messages of devices and peers still go straight into the inbox. A request to a leader costs one more closure.

| Package | Job | Lines |
|---|---|---:|
| `node` | The loop, the listeners and the assembly | 1,524 |
| `nodeenv`, `rpc`, `requests` | Shared state; calls to peers; requests to leaders | 827 |
| `datadir`, `maintenance`, `membership` | The database and its repair; background work; identity and its files | 1,510 |
| `reads`, `export`, `viewsnapshots`, `eventmarks` | Reads of one store, reads of many, and two services | 2,171 |
| `archiving` | Uploads and eviction | 454 |
| `steering` | The node for a device | 485 |
| `adminapi`, `recovery`, `inspection`, `metrics` | Operators | 2,402 |

The heap's tuning knows nothing of a node, and went to `internal/base/heaptuning`. The total grew by 6%, for imports, constructors and package comments. `adminapi` has 15 collaborators, since an operator can reach everything.

Unit tests moved with their code. The tests that start whole clusters stay in `node`: they test the assembly, and in several packages they would compete for processors.

Besides the tests, the 437 lines of metric descriptions, fixed memory shares and field paths of the admin responses were equal before and after, on a cluster with an archive.

## What was not split

**`storage.DB`.** The archive calls six of its methods, and otherwise uses `ChangeTracker`, `Eviction` and `Summary`, which are types of their own. Their 1,141 lines use about 100 unexported names of the package: the key layout, the page encodings and the locks. An eviction commits under `stateMutex`, atomically with the head. A package would export all that, or first need the indexes as packages, which is a redesign.

**Admission.** Its queue, windows and rate limits are in `internal/server/admission`, which imports neither transport. The gateway still creates the controller and the scheduler, and HTTP reaches them through forwarding methods of `Gateway`. HTTP reads also share its connection limit and its feeds, so creating the two in `node` would not remove that import.

**Launchers.** Go has two, `testcluster` in one process and `harness/cluster` with real ones. Scripts use `lineal dev`, except those that pin each node to its own cores or run on several machines. The TypeScript tests restart single nodes with other flags, and the audit shares no launcher with the harness that it cross-checks, so each keeps its own.

## Dead and repeated code

`deadcode` keeps every exported method of a type that reflection can reach, so a count of names was needed too. Together they found one unused function, and one public method without a test. One check existed only for peers of earlier releases. A search for repeated runs of six lines in the product's handwritten source found imports and declarations, and no logic worth sharing.
