package membership

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// findMountPoint returns the highest directory on the way to path that is on the same device, or "" if path does not exist.
func findMountPoint(path string) (mountPoint string) {
	path, err := filepath.Abs(path)
	if err != nil {
		return ""
	}
	var device vfs.DeviceID
	for ; path != mountPoint; path = filepath.Dir(path) {
		info, err := vfs.Default.Stat(path)
		if err != nil || (mountPoint != "" && info.DeviceID() != device) {
			break
		}
		mountPoint, device = path, info.DeviceID()
	}
	return mountPoint
}

// checkVolumeMounted fails if the watermark file shows that dataDirectory was on a volume that is no longer mounted.
// A node that has always been alone has no peer file, and nothing else keeps it from creating a second cluster there.
func checkVolumeMounted(peerFile, dataDirectory string) error {
	var record watermarkRecord
	path := peerFile + WatermarkFileExtension
	if peerFile != "" && readCheckedJSON(path, &record) == nil && len(record.MountPoint) > len(findMountPoint(dataDirectory)) {
		return fmt.Errorf("the data was on a volume at %s; mount that, or delete %s to create a new cluster", record.MountPoint, path)
	}
	return nil
}
