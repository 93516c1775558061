package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/core/startup"
)

const (
	// PeerFileExtension follows the data directory's path in the default of Config.PeerFile.
	PeerFileExtension = ".peers"

	peerFileVersion = 1
)

type peerFileContent struct {
	Version int `json:"version"`
	*startup.PeerRecord
}

// readPeerFile returns nil if path is empty or the file does not exist.
func readPeerFile(path string) (*startup.PeerRecord, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	content := peerFileContent{PeerRecord: &startup.PeerRecord{}}
	if err == nil {
		err = json.Unmarshal(data, &content)
	}
	if err == nil && content.Version != peerFileVersion {
		err = fmt.Errorf("version is %d, expected %d", content.Version, peerFileVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read the peer file %s: %w", path, err)
	}
	return content.PeerRecord, nil
}

func writePeerFile(path string, record *startup.PeerRecord) error {
	data, err := json.MarshalIndent(peerFileContent{peerFileVersion, record}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, data)
}
