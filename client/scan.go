package client

import "github.com/wistera/lineal/internal/device/syncstate"

// ScanOption narrows a View's Scan or Count. Bounds refer to the ascending order, also with Reverse.
type ScanOption = syncstate.ScanOption

// From is an inclusive lower bound.
func From(key string) ScanOption { return syncstate.From(key) }

// After is an exclusive lower bound.
func After(key string) ScanOption { return syncstate.After(key) }

// Before is an exclusive upper bound.
func Before(key string) ScanOption { return syncstate.Before(key) }

// Limit ends a Scan after entryCount entries. A negative one is no limit, and Count ignores it.
func Limit(entryCount int) ScanOption { return syncstate.Limit(entryCount) }

// Reverse starts a Scan at the last key of its range, and descends.
func Reverse() ScanOption { return syncstate.Reverse() }
