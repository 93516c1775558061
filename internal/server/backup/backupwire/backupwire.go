// Package backupwire holds the messages of backups, generated from
// proto/lineal/backup/v1, and the constants that nodes and commands share.
package backupwire

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The endpoints. Each needs the admin right on all stores.
const (
	// SourcePath answers a GET with a Source in JSON.
	SourcePath = "/v1/admin/backup"
	// PagePath answers the POST of a PageRequest with a Page.
	PagePath = "/v1/admin/backup/page"
	// RestoreStartPath takes the POST of the backup's Source in JSON, before any Page.
	RestoreStartPath = "/v1/admin/restore/start"
	// RestorePath answers the POST of a Page, with one fragment for each store, with a RestoreResult.
	RestorePath = "/v1/admin/restore"
	// RevivalPath takes the POST of {"store_id": "…"}, turns that store into an empty one if it is deleted, and returns
	// a Revival. For clients the store stays deleted until the POST of a RevivalEnd to RevivalEndPath.
	RevivalPath    = "/v1/admin/restore/revive"
	RevivalEndPath = "/v1/admin/restore/end-revival"
	// UploadPath takes the POST of an Upload, starts it, and returns an UploadResult.
	UploadPath = "/v1/admin/restore/upload"
	// ContentType is the media type of those messages.
	ContentType = "application/vnd.lineal.backup.v1"
)

// MaxPageSize bounds an encoded Page, in bytes. It fits an ordinary page and one
// more block of the maximum size.
const MaxPageSize = eventlog.MaxPlainSize + 4<<20

// TombstoneCost is the size that a tombstone counts as in a page or a request. It
// exceeds the encoding, because each one costs a restore a lookup on disk.
const TombstoneCost = 1 << 10

// Source identifies the cluster that a backup reads.
type Source struct {
	ClusterID      string `json:"cluster_id"`
	PartitionCount int    `json:"partition_count"`
}

// Upload asks for the latest events of a store in the archive with ArchiveID.
type Upload struct {
	StoreID   string `json:"store_id"`
	ArchiveID string `json:"archive_id"`
}

// UploadResult has the store's head if the cluster writes that archive. Its Seq is 0 for a deleted store.
type UploadResult struct {
	IsOwnArchive bool            `json:"is_own_archive"`
	IsDeleted    bool            `json:"is_deleted,omitzero"`
	Head         eventlog.Cursor `json:"head"`
}

// Revival names one revival of a store. Its Generation is 0 if the store was not deleted.
type Revival struct {
	StoreID    string                   `json:"store_id"`
	Generation eventlog.StoreGeneration `json:"generation,omitzero"`
}

// RevivalEnd opens a revived store, if that ends at Head.
type RevivalEnd struct {
	Revival
	Head eventlog.Cursor `json:"head"`
	// SourceClusterID and IsFromArchive describe the source of the events.
	SourceClusterID string `json:"source_cluster_id"`
	IsFromArchive   bool   `json:"is_from_archive"`
}

// End returns the store's cursor after f.
func (f *Fragment) End() eventlog.Cursor {
	return eventlog.Cursor{Seq: f.GetEndSeq(), Hash: f.GetEndHash()}
}

// GetBlockCost returns the size that the blocks of f count as in a page or a request.
// It bounds the work for events that compress very well.
func (f *Fragment) GetBlockCost() int {
	const maxCountedCompressionRatio = 8
	return max(len(f.GetBlocks()), int(f.GetPlainSize()/maxCountedCompressionRatio))
}

// NewBlockReader returns the input for apiwire.ReadBlock.
func (f *Fragment) NewBlockReader() *bufio.Reader {
	// The buffer is minimal, because most fragments are tiny and large reads bypass it.
	return bufio.NewReaderSize(bytes.NewReader(f.GetBlocks()), 0)
}

// DecodeBlocks returns the blocks of f, without verifying their content.
func (f *Fragment) DecodeBlocks() (blocks []eventlog.Block, _ error) {
	for encoded := f.NewBlockReader(); ; {
		block, err := apiwire.ReadBlock(encoded, MaxPageSize)
		if errors.Is(err, io.EOF) {
			return blocks, nil
		} else if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
}

// AppendBlock adds block, and moves the end of f to its end.
func (f *Fragment) AppendBlock(block eventlog.Block) {
	f.Blocks, f.PlainSize = apiwire.AppendBlock(f.Blocks, block), f.PlainSize+uint64(block.PlainSize)
	f.EndSeq, f.EndHash = block.End.Seq, block.End.Hash
}

// EncodeEventKey converts key.
func EncodeEventKey(key eventlog.EventKey) *EventKey {
	return &EventKey{ClientId: key.ClientID, Id: key.ID}
}

// Decode is the inverse of EncodeEventKey.
func (k *EventKey) Decode() eventlog.EventKey {
	return eventlog.EventKey{ClientID: k.GetClientId(), ID: k.GetId()}
}
