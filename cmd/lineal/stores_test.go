package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoresResumesFromItsCursorFile(t *testing.T) {
	f := startClientFixture(t, nil)
	const first, second = `{"store_id":"a","head_seq":1}` + "\n", `{"store_id":"b","head_seq":1}` + "\n"
	f.mustRun(testEventLine, "push", "a", "--client-id", "device")
	require.Equal(t, first, f.mustRun("", "stores", "--cursor-file", "cursor"))
	f.mustRun(testEventLine, "push", "b", "--client-id", "device")
	require.Equal(t, second, f.mustRun("", "stores", "--cursor-file", "cursor"))
	require.Empty(t, f.mustRun("", "stores", "--cursor-file", "cursor"))
	require.Equal(t, first+second, f.mustRun("", "stores"))
	require.Equal(t, second, f.mustRun("", "stores", "--prefix", "b"))
}
