# K677: paced pushes to many partitions still exceed the archive's 30 s

Status: fixed

**Found** by an independent tester of the archive's pacing.

**Symptom.** With the default 96 partitions, 100 stores and a bucket of 2 MB/s, a disaster after 90 s lost up to 63 s. This is not [K619](k619-pushes-outrun-slow-bucket.md)'s initial burst: a load that rose over a minute lost 66 s after 165 s. With 16 partitions and 1 MB/s, the loss reached 58 s after three minutes.

**Script.** `slow-bucket/many-partitions-exceed-loss-bound`

**Cause.** Each refusal starts an upload of its partition. Such small uploads take most of the link, and their progress refills the node's budget. An upload above 512 KiB waits for a large buffer and keeps its slot meanwhile. In a dump of the goroutines, 15 of the 32 slots waited so, and about 30 more partitions waited for a slot. The budget limits the node's total backlog, not its age.

On slower links, the concurrent uploads also time out, which exempts their partitions from the limit. With 256 partitions, 1 MB/s and a proxy that buffers requests, the loss was 134 s after 150 s.

**Fix.** [Uploads are served by the age of their events](upload-order-and-push-shares.md), and never wait for a buffer. A paced backlog is shorter, and shorter still while its events are old.

**Cost.** A pack ends after about 1 MiB if no large buffer is free, which can double the writes of many busy partitions.

**Tests.** `TestPacedUploadsOfManyPartitionsKeepTheLossBound`.
