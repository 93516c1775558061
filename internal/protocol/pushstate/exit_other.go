//go:build !linux

package pushstate

import "os"

// readBootDigest returns zero, so a push counts as a success from its last result.
func readBootDigest() Digest { return Digest{} }

func overwriteAndExit(*os.File, []byte) {}
