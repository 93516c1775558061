package membership

import (
	"errors"
	"fmt"
	"io/fs"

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
	content := peerFileContent{PeerRecord: &startup.PeerRecord{}}
	err := readCheckedJSON(path, &content)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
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
	return writeCheckedJSON(path, peerFileContent{peerFileVersion, record})
}
