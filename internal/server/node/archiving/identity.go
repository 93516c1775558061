package archiving

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

// archiveIDName is the node value with the URL and the ID of the archive that the node has used last.
const archiveIDName = "archive_id"

// archiveIdentity binds a URL to one archive. An unmounted volume or an emptied bucket looks like a
// new location, and a second archive there would get the only copy of the events that nodes evict.
type archiveIdentity struct {
	*dependencies
	mutex      sync.Mutex
	readPeerID rpc.Procedure[string, string]
}

func newArchiveIdentity(owner *dependencies) *archiveIdentity {
	i := &archiveIdentity{dependencies: owner}
	i.readPeerID = rpc.Register(owner.calls, "read_archive_id", func(_ context.Context, url string) (string, error) { return i.readID(url) })
	return i
}

func (i *archiveIdentity) readID(url string) (string, error) {
	value, err := i.disk.DB.ReadNodeValue(archiveIDName)
	if id, storedURL, _ := strings.Cut(string(value), " "); storedURL == url {
		return id, err
	}
	return "", err
}

func writeArchiveID(db *storage.DB, url, id string) error {
	return db.WriteNodeValue(archiveIDName, []byte(id+" "+url))
}

// listKnownIDs returns the archive that each node has found at url, or "".
func (i *archiveIdentity) listKnownIDs(ctx context.Context, url string) []string {
	return nodeenv.MapConcurrently(i.env.Placement.Load().Nodes(), func(member placement.Node) string {
		peerID, _ := i.readPeerID(ctx, member.ID, url) // A silent node must not prevent the first backup.
		return peerID
	})
}

func (i *archiveIdentity) hasUsedArchive(ctx context.Context, archiveID string) bool {
	return slices.Contains(i.listKnownIDs(ctx, i.config.Archive.Bucket.Locate("")), archiveID)
}

// checkID records foundID, or fails if the URL had another archive. An empty foundID asks whether one may be created.
func (i *archiveIdentity) checkID(ctx context.Context, foundID string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	url := i.config.Archive.Bucket.Locate("")
	knownID, err := i.readID(url)
	if err == nil && knownID == "" && foundID == "" {
		knownID = cmp.Or(i.listKnownIDs(ctx, url)...)
	}
	switch {
	case err != nil || knownID == foundID:
		return err
	case knownID == "":
		return writeArchiveID(i.disk.DB, url, foundID)
	}
	return fmt.Errorf("%s had the archive %s, which is missing or replaced; mount or restore its objects, or delete the stores that need it --without-copy, and restart the nodes with another --archive", url, knownID)
}
