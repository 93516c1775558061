//go:build planted

package planted

import "os"

var activeBug = Bug(os.Getenv("LINEAL_PLANTED_BUG"))

// IsActive reports whether bug is switched on.
func IsActive(bug Bug) bool { return bug == activeBug }

// Activate switches on bug alone, or none if it is empty. No hook may run meanwhile.
func Activate(bug Bug) { activeBug = bug }
