package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const minArchiveInterval = 100 * time.Millisecond

type archiveFlags struct {
	Archive            string        `placeholder:"URL" help:"Back up continuously to s3://BUCKET/PREFIX, with the AWS_* variables, or to file:///DIRECTORY. All nodes need the same one."`
	ArchiveInterval    time.Duration `default:"15s" help:"Time between the uploads of a partition. A longer one costs fewer requests, and loses more in a disaster."`
	ArchiveGracePeriod time.Duration `default:"168h" help:"Time for which a deleted store stays restorable from the archive."`
	LocalHistorySize   *byteSize     `placeholder:"SIZE" help:"History that this node keeps, in bytes before compression. Older events are then only in the archive (default: all)."`
}

func (f *archiveFlags) buildConfig() (config archive.Config, err error) {
	if f.LocalHistorySize != nil && (f.Archive == "" || *f.LocalHistorySize <= 0) {
		return config, errors.New("--local-history-size needs --archive, and must be positive")
	} else if f.Archive == "" {
		return config, nil
	}
	if f.ArchiveInterval < minArchiveInterval || f.ArchiveGracePeriod <= 0 {
		return config, fmt.Errorf("--archive-interval is %v, minimum %v; --archive-grace-period is %v, and must be positive", f.ArchiveInterval, minArchiveInterval, f.ArchiveGracePeriod)
	}
	config.Interval, config.GracePeriod = f.ArchiveInterval, f.ArchiveGracePeriod
	if config.Bucket, err = objectstore.Open(f.Archive); err != nil {
		return config, fmt.Errorf("--archive: %w", err)
	}
	// Some services merge such segments in a key but not in a listing's prefix, so nothing would ever be purged.
	if prefix, isS3 := strings.CutPrefix(config.Bucket.Locate(""), "s3://"); isS3 && !fs.ValidPath(prefix) {
		return config, fmt.Errorf(`--archive is %q, whose prefix has "//", "." or ".."; name the archive without them, and copy its objects there if it then appears empty`, f.Archive)
	}
	return config, nil
}

type takeOverCommand struct {
	Archive string `arg:"" type:"source" help:"URL of the archive that the nodes have as --archive."`
}

// Help extends the output of --help.
func (*takeOverCommand) Help() string {
	return "Any other cluster stops writing the archive. Where it has more of a store than this cluster, that stays, and lineal restore adds it. " +
		"Where the two contradict each other, the store gets a new timeline, and the old one stays restorable."
}

func (c *takeOverCommand) Run(ctx context.Context, admin *adminCommand) error {
	bucket, err := openBucket(c.Archive, admin.Client.RetryTimeout)
	if err == nil {
		err = takeOverArchive(ctx, &admin.Client, bucket)
	}
	if err == nil {
		_, err = fmt.Printf("Only this cluster writes %s now.\n", bucket.Locate(""))
	}
	return err
}

func takeOverArchive(ctx context.Context, flags *clientFlags, bucket objectstore.Bucket, deletedStoreIDs ...string) error {
	var status inspection.ClusterStatus
	if err := flags.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
		return err
	}
	// Otherwise a mistyped URL would stop the backup of another cluster.
	index := slices.IndexFunc(status.Nodes, func(member inspection.MemberStatus) bool {
		return member.Status != nil && member.Archive != nil && member.Archive.URL == bucket.Locate("")
	})
	if index < 0 {
		return fmt.Errorf("no node has %s as its --archive, so nothing would continue it; restart the nodes with it, and run the command again", bucket.Locate(""))
	}
	ownerID := status.Nodes[index].Archive.ClusterID
	if ownerID == "" {
		return fmt.Errorf("node %d has not finished its start or upgrade; run the command again", status.Nodes[index].NodeID)
	}
	return archive.TakeOver(ctx, bucket, backupwire.Source{ClusterID: ownerID, PartitionCount: status.PartitionCount}, deletedStoreIDs...)
}

func printArchiveStatus(output io.Writer, members []inspection.MemberStatus) {
	var slowest *archive.Status
	for _, member := range members {
		if member.Status != nil && member.Archive != nil && (slowest == nil || member.Archive.LagSeconds > slowest.LagSeconds) {
			slowest = member.Archive
		}
	}
	if slowest != nil {
		fmt.Fprintf(output, "\nArchive %s: at most %.0f s behind\n", slowest.URL, slowest.LagSeconds)
	}
	for _, member := range members {
		if member.Status != nil && member.Eviction != nil {
			fmt.Fprintf(output, "Node %d keeps %d MiB of history, for a --local-history-size of %d MiB\n",
				member.NodeID, member.Eviction.LocalHistoryBytes>>20, member.Eviction.MaxLocalHistoryBytes>>20)
		}
	}
}
