package httpapi

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
)

func TestImportRetainsNoConfirmedBlock(t *testing.T) {
	pipeline := &blockImport{}
	for range 2 {
		pipeline.submitting = append(pipeline.submitting, &importedBlock{waitForAppend: func() (sequencer.AppendResult, error) {
			return sequencer.AppendResult{Status: sequencer.AppendCommitted}, nil
		}})
	}
	confirmed := weak.Make(pipeline.submitting[0])
	require.NoError(t, pipeline.drainWindows(t.Context(), 1))
	runtime.GC()
	require.Nil(t, confirmed.Value())
	require.Len(t, pipeline.submitting, 1)
}
