package runner

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

func TestFinalReadOmitsOnlyEmptyDestinationsOfAMove(t *testing.T) {
	noReplica := fmt.Errorf("read blocks: %w", &apiwire.Error{Code: apiwire.CodeNoReplica})
	shortLog := errors.New("the replica ends at seq 1")
	for name, test := range map[string]struct {
		nodeIDs, expected []uint64
		failures          map[uint64]error
	}{
		"empty destination":     {[]uint64{1, 2, 3, 4}, []uint64{1, 2, 3}, map[uint64]error{4: noReplica}},
		"missing replica":       {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, map[uint64]error{3: noReplica}},
		"unfinished rebuild":    {[]uint64{1, 2, 3, 4}, []uint64{1, 2, 3, 4}, map[uint64]error{3: noReplica, 4: noReplica}},
		"replica behind head":   {[]uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4}, map[uint64]error{1: shortLog, 5: noReplica}},
		"too few complete logs": {[]uint64{1, 2, 3, 4}, []uint64{1, 2, 3, 4}, map[uint64]error{1: shortLog, 4: noReplica}},
	} {
		require.Equal(t, test.expected, omitEmptyDestinations(test.nodeIDs, test.failures, 3), name)
	}
}
