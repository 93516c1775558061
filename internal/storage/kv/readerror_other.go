//go:build !linux

package kv

var platformMediaErrors []error
