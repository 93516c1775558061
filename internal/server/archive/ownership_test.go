package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/server/objectstore"
)

func TestConcurrentProbesAcceptADirectory(t *testing.T) {
	for range 50 {
		bucket := objectstore.OpenDirectory(t.TempDir())
		var probes errgroup.Group
		for range 3 {
			probes.Go(func() error { return checkConditionalWrites(t.Context(), bucket) })
		}
		require.NoError(t, probes.Wait())
	}
}
