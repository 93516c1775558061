package pebblekv

import "syscall"

// ext4 and XFS report damaged metadata as EUCLEAN.
var platformMediaErrors = []error{syscall.EUCLEAN}
