package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wistera/lineal/internal/base/filemode"
)

// RestrictPermissions removes the group's and others' permissions from the files that an
// earlier release or a copy left in directory. It changes directory itself only if that
// holds nothing else, since it may be a shared one.
func RestrictPermissions(directory string) (failures error) {
	entries, _ := os.ReadDir(directory) // Disk.Open creates a missing directory and reports other errors.
	isShared := false
	for _, entry := range entries {
		name := entry.Name()
		if name != databaseName && name != salvageName && name != repairedName && name != damageMarkerName && !strings.HasPrefix(name, quarantineName) {
			isShared = isShared || (name != "lost+found" && name != snapshotsName)
			continue
		}
		path := filepath.Join(directory, name)
		failures = errors.Join(failures, filemode.RestrictToOwner(path))
		files, _ := os.ReadDir(path) // The marker is no directory.
		for _, file := range files {
			failures = errors.Join(failures, filemode.RestrictToOwner(filepath.Join(path, file.Name())))
		}
	}
	if info, err := os.Stat(directory); err == nil && info.IsDir() && !isShared && info.Mode()&fs.ModeSticky == 0 {
		// A mount point often has another owner. The entries protect themselves.
		_ = filemode.RestrictToOwner(directory)
	}
	return failures
}
