# K551: a prefix with // keeps deleted stores in the bucket

Status: fixed

**Found** by an independent tester of outside services. On SeaweedFS with `--archive s3://backups/lineal//production`, a deleted store's pack stayed for ever, without an error. Script: `services/double-slash-prefix-keeps-deleted-store`.

**Cause.** That service merges slashes in an object's path, but not in a listing's prefix, and only listed packs are deleted.

**Fix.** `serve` refuses a prefix with an empty, `.` or `..` segment. Commands still read such an archive.

**Rejected.** Merging the slashes silently would name other objects on Amazon S3, where they are significant.

**Cost.** An upgrade step for clusters with such a URL.

**Test.** `TestArchiveWhosePrefixCannotBeListedIsRefused`.
