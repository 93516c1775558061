package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoresResumesFromItsCursorFile(t *testing.T) {
	f := startClientFixture(t, nil)
	const first, second = `{"store_id":"a","head_seq":1}` + "\n", `{"store_id":"b","head_seq":1}` + "\n"
	f.mustRun(testEventLine, "push", "a", "--client-id", "device")
	requireChange := func(listed string) {
		require.Regexp(t, "^"+regexp.QuoteMeta(strings.TrimSuffix(listed, "}\n"))+`,"generation":"[0-9a-f]+"\}\n$`, f.mustRun("", "stores", "--cursor-file", "cursor"))
	}
	requireChange(first)
	f.mustRun(testEventLine, "push", "b", "--client-id", "device")
	requireChange(second)
	require.Empty(t, f.mustRun("", "stores", "--cursor-file", "cursor"))
	require.Equal(t, first+second, f.mustRun("", "stores"))
	require.Equal(t, second, f.mustRun("", "stores", "--prefix", "b"))
}
