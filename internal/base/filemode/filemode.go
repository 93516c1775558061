// Package filemode keeps files private.
package filemode

import "os"

// GroupAndOthers holds the permission bits of everybody but the owner.
const GroupAndOthers = 0o077

// RestrictToOwner removes those permissions from the file or directory at path.
func RestrictToOwner(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&GroupAndOthers == 0 {
		return err
	}
	return os.Chmod(path, info.Mode()&^GroupAndOthers)
}
