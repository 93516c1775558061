package archive

import (
	"context"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

// PartitionCopy writes one partition of a backup, as a single run.
type PartitionCopy struct {
	builder   *runBuilder
	clusterID string
	startTime time.Time
	keyCount  uint64
}

// BeginCopy returns the copy of a partition that holds everything from before startTime. bucket must have no object of it.
func BeginCopy(ctx context.Context, bucket objectstore.Bucket, clusterID string, partition uint64, startTime time.Time) *PartitionCopy {
	builder := newRunBuilder(ctx, partitionObjects{bucket, partition}, resources{limits: defaultLimits}, formatBuildName(0, 0))
	return &PartitionCopy{builder: builder, clusterID: clusterID, startTime: startTime}
}

// AddPage takes the verified pages of the partition in order.
func (c *PartitionCopy) AddPage(page *backupwire.Page) (err error) {
	for index := 0; index < len(page.GetFragments()) && err == nil; index++ {
		err = c.addFragment(page.Fragments[index])
	}
	return err
}

func (c *PartitionCopy) addFragment(fragment *backupwire.Fragment) error {
	c.builder.selectTimeline(fragment.GetStoreId(), 0)
	blocks, err := fragment.DecodeBlocks()
	if err != nil {
		return err
	}
	for _, block := range blocks {
		c.builder.addBlock(block)
	}
	for _, key := range fragment.GetTombstones() {
		c.builder.addTombstones([]eventlog.EventKey{key.Decode()})
		c.keyCount++
	}
	if !fragment.GetHasMore() {
		head := &backupwire.StoreHead{StoreId: fragment.GetStoreId(), Seq: fragment.GetEndSeq(), Hash: fragment.GetEndHash(), TombstoneCount: c.keyCount, CutSeq: fragment.CutSeq}
		if c.keyCount = 0; fragment.GetIsDeleted() {
			startTimeline(head, 0)
			head.DeletionTimeMs = c.startTime.UnixMilli()
		}
		c.builder.endStore(head)
	}
	return c.builder.err
}

// Finish returns the size of the packs. A partition without stores has none, and no manifest.
func (c *PartitionCopy) Finish() (size uint64, _ error) {
	if len(c.builder.heads.Stores) == 0 {
		return 0, nil
	}
	run, err := c.builder.finishRun(&backupwire.RunOrigin{CompleteTimeMs: c.startTime.UnixMilli()})
	if err == nil {
		manifest := &backupwire.Manifest{ClusterId: c.clusterID, Partition: c.builder.partition, CompleteTimeMs: c.startTime.UnixMilli(), Runs: []*backupwire.Run{run}}
		_, err = c.builder.replaceManifest(c.builder.ctx, manifest, "")
	}
	return measureRun(run, c.builder.heads.Packs), err
}

// Discard deletes what an unfinished copy has written.
func (c *PartitionCopy) Discard() error {
	var keys []string
	for _, pack := range c.builder.heads.Packs {
		keys = append(keys, c.builder.buildPackKey(pack.GetName()))
	}
	return c.builder.bucket.Delete(c.builder.ctx, keys)
}
