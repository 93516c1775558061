//go:build !linux

package pebblekv

var platformMediaErrors []error
