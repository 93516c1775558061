// Package viewsnapshot defines the format of a snapshot of a view.
//
// A snapshot is a store's confirmed view for one reducer version at one cursor. It consists of a manifest and
// parts. docs/snapshots.md is the guide for apps.
//
// # Parts
//
// The view's entries are sorted by the bytes of their keys, and each is encoded as two strings, as in a record. The
// TypeScript SDK's values are JSON text.
//
//	entry = string(key) string(value)
//	data  = gzip(varint(size of the entries) message)
//
// A part is a run of entries. It ends after an entry if it has reached 2 MiB, or if CRC-32(key) < size * 4096,
// where size is the entry's encoded length and the CRC is the IEEE one. Parts thus average almost 1 MiB, and a
// change of one entry rarely affects another part. A part has at most 5 MiB, so an entry must stay below 3 MiB.
//
// A part's ID is the SHA-256 of its entries, in lowercase hexadecimal. It does not depend on the compression, so a
// device can tell which parts its own view already has. A part is stored and sent as data, which is one gzip
// member. message holds the entries in the encoding of spec/encoding.md, from its initial state. The simplest valid
// one is a single instruction "bytes".
//
// # Manifest
//
//	{"format": 1, "reducer_version": 2, "cursor": "AQAA…", "event_size": 88, "parts": [{"id": "9f86…", "size": 91234}]}
//
// parts is in key order and has at most 16,384 elements. size is a part's compressed length, and event_size the
// mean bytes that an event of the log takes to download. Both serve only to compare costs.
//
// # Endpoints
//
// These paths under /v1/stores/{store}/ need the read right, and have the errors of docs/http.md. A request names
// up to 1,024 event IDs.
//
//	GET snapshots/{reducer_version}
//		{"snapshot": manifest or null, "head_seq": 42}: the latest snapshot of this history.
//	GET snapshot-parts/{id}
//		The data, or 404. It is immutable, supports Range, and counts as catch-up.
//	POST outcomes?cursor=… with {"client_id": "c", "ids": ["a1"]}
//		{"outcomes": [{"id": "a1", "seq": 7}]}: those that are in the log at or before the cursor.
//	GET event-count?cursor=…&client_id=c
//		{"events": {"first_seq": 3, "last_seq": 7, "event_count": 2}}: the events of these clients at or
//		before the cursor, with IDs of the form PREFIX.N. All three numbers are 0 if there is none.
//	POST drops with {"client_id": "c", "ids": ["a.1"]}
//		{"drops": [{"id": "a.1", "refused": false}]}: those that are dropped or refused.
//		Without client_id, it searches every client for IDs of the form PREFIX.N.
//	GET authors/{prefixes}
//		{"client_ids": ["c"]}: the clients with an outcome for an ID PREFIX.N, for up to 128 prefixes
//		separated by commas.
//	GET marks
//		{"seqs": [7]}: every acknowledged mark, or the status is 503.
//
// These need "publish_snapshots": true in a token's rule, or the admin right:
//
//	PUT snapshot-parts/{id} with the data
//		{"id": "…"}
//	POST snapshots/{reducer_version} with a manifest
//		{"missing": ["9f86…"]}: upload those parts and repeat. An empty list means that this
//		snapshot or a later one is published.
//
// A node deletes an unpublished part 10 minutes after its upload or the last post of its manifest, so a worker
// repeats the POST every 2 minutes while it uploads. A worker's stores share 4 parallel uploads, or its Concurrency
// if that is more, and each needs 4 KiB/s.
package viewsnapshot
