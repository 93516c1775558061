package jsonlines

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
)

func TestReadRefusesUnpairedSurrogates(t *testing.T) {
	const line = `{"client_id":"c","id":"a","type":"t","data":"😀� ?"}` + "\n"
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		for _, unit := range []uint16{'x', 0xD83D, 0xDE00} {
			units := utf16.Encode([]rune("\uFEFF" + strings.Repeat(strings.Replace(line, "?", "", 1), 500) + line))
			units[slices.Index(units, '?')] = unit
			content, err := binary.Append(nil, order, units)
			require.NoError(t, err)
			events, err := readEvents(t.Context(), iotest.OneByteReader(bytes.NewReader(content)))
			if unit == 'x' {
				require.NoError(t, err)
				require.Equal(t, `"😀� x"`, string(events[500].Data))
			} else {
				require.ErrorContains(t, err, "line 501: the UTF-16 text has an unpaired surrogate")
				require.Len(t, events, 500)
			}
		}
	}
	for _, field := range []string{`"id":"\ud83d","type":"t"`, `"id":"a","type":"\ud83d"`, `"id":"a","type":"t","conflict_keys":["\ude00"]`} {
		_, err := readEvents(t.Context(), strings.NewReader(`{"client_id":"c","data":1,`+field+"}"))
		require.ErrorContains(t, err, "line 1", field)
	}
}
