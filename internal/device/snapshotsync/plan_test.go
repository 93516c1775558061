package snapshotsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

func newManifest(seq uint64, partID byte) *viewsnapshot.Manifest {
	return &viewsnapshot.Manifest{
		Cursor: eventlog.Cursor{Seq: seq}, EventSize: 100, Parts: []viewsnapshot.PartInfo{{ID: viewsnapshot.PartID{partID}, Size: 8_000_000}},
	}
}

func TestCheapestDownloadIsSelected(t *testing.T) {
	older, newer := newManifest(500_000, 1), newManifest(520_000, 2)
	candidates := []*viewsnapshot.Manifest{older, newer}
	require.Same(t, newer, SelectManifest(candidates, 0, nil))
	require.Same(t, older, SelectManifest(candidates, 0, LocalParts{{1}: {{Key: "downloaded"}}}))
	require.Nil(t, SelectManifest(candidates, 440_000, nil))
	require.Nil(t, SelectManifest(candidates, 600_000, nil))
}

func TestEmptyKeysAndValuesSurviveAPart(t *testing.T) {
	var decoded []keyvalue.Entry
	for part := range SplitView([]keyvalue.Entry{{Key: "b", Value: []byte{}}, {Key: "", Value: []byte("a")}}) {
		entries, err := DecodePart(part)
		require.NoError(t, err)
		decoded = append(decoded, entries...)
	}
	require.Equal(t, []keyvalue.Entry{{Key: "", Value: []byte("a")}, {Key: "b", Value: []byte{}}}, decoded)
}
