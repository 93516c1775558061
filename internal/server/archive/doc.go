// Package archive keeps the history of partitions in an objectstore.Bucket.
//
// A partition's archive is a manifest that lists runs. An upload adds a run, and a repack replaces several
// with one. Three rules keep a deposed leader, old disks and other clusters from damaging it:
//
//  1. A Writer starts by replacing the manifest with one of a higher generation, and every replacement is
//     conditional. After one with an unknown outcome the Writer ends, so the next one fences it.
//  2. A pack is immutable, its name has its Writer's generation, and only that Writer adds it to a run. So a pack
//     of the same or an earlier generation that no run lists stays garbage, and any Writer that was once complete may delete it.
//  3. A store's timeline grows only from a cursor that is in the Writer's own log. A contradiction within one
//     epoch of the partition stops the Writer. In a later epoch it starts a new timeline, and the old one stays.
//     The new one becomes current only when it is whole (restorepoint.go), and may share the old one's first events (fork.go).
//
// Only the purge of a deleted store removes events (deletion.go), and a repack reads its packs back before it replaces any.
// Readers write nothing; one that meets a deleted pack
// reads the manifest again and resumes.
//
// # Objects
//
// This is format version 2. Backups of version 1, with one file of pages for each partition, restore too.
// proto/lineal/backup/v1 has the messages, and package backupwire the endpoints of the commands.
//
//	manifest.json               The format version, the owner's cluster ID and partition count, a backup's times and
//	                            totals, and a SHA-256 of those
//	hold.json                   Written by a former owner that has evicted events (hold.go)
//	partitions/NNNNN/manifest   The partition's runs
//	partitions/NNNNN/packs/...  Up to about 8 MiB: extents of about 1 MiB of one store, each with a CRC-32C, and a
//	                            run's index, which ends with a copy of the manifest's runs (origin.go)
//
// A repack merges runs by store. It also writes a condensed run, with the blocks' headers and index entries instead
// of the events, from which a takeover starts.
package archive
