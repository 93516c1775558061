package main

// The encodings of records, cursors and blocks, independent of the product's code.

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/client"
)

// The field numbers of the message Block.
const (
	startSeqField = iota + 1
	startHashField
	endSeqField
	endHashField
	encodingField
	plainSizeField
	dataField
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2))
	blockDecoder, _ = zstd.NewReader(nil)
)

type decodedBlock struct {
	startSeq, endSeq, endHash uint64
	records                   []byte
}

func advanceHash(hash uint64, data []byte) uint64 {
	return uint64(crc32.Update(uint32(hash>>32), castagnoliTable, data))<<32 | uint64(crc32.Update(uint32(hash), crc32.IEEETable, data))
}

func encodeRecords(events ...client.LogEvent) (records []byte) {
	appendFields := func(fields ...string) {
		for _, field := range fields {
			records = protowire.AppendString(records, field)
		}
	}
	for _, event := range events {
		appendFields(event.ClientID, event.ID, event.Type)
		if event.ConflictKeys == nil {
			records = append(records, 0)
		} else {
			records = append(records, byte(len(event.ConflictKeys)+1))
		}
		appendFields(event.ConflictKeys...)
		appendFields(string(event.Data))
	}
	return records
}

func (m *storeModel) encodeCursor(seq uint64) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1}, seq), m.hashes[seq]))
}

func (m *storeModel) encodeBlock(startSeq, endSeq uint64, isCompressed bool) (message []byte) {
	data, encoding := encodeRecords(m.events[startSeq:endSeq]...), uint64(0)
	plainSize := uint64(len(data))
	if isCompressed {
		data, encoding = blockEncoder.EncodeAll(data, nil), 1
	}
	for field, value := range map[protowire.Number]uint64{startSeqField: startSeq, endSeqField: endSeq, encodingField: encoding, plainSizeField: plainSize} {
		message = protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), value)
	}
	for field, seq := range map[protowire.Number]uint64{startHashField: startSeq, endHashField: endSeq} {
		message = protowire.AppendFixed64(protowire.AppendTag(message, field, protowire.Fixed64Type), m.hashes[seq])
	}
	return protowire.AppendBytes(protowire.AppendTag(message, dataField, protowire.BytesType), data)
}

func decodeBlock(encoded []byte) decodedBlock {
	message := decodeMessage(encoded)
	values, data := message.numbers, message.getBytes(dataField)
	if values[encodingField] != 0 {
		data, _ = blockDecoder.DecodeAll(data, nil) // After an error, the records differ from the expected ones.
	}
	return decodedBlock{values[startSeqField], values[endSeqField], values[endHashField], data}
}

// fetchBlocks returns no blocks after a transport error or a 503.
func (m *storeModel) fetchBlocks(ctx context.Context, path string) (blocks []decodedBlock, isSealed bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "GET", chooseItem(m.listMembers()...).url+getStorePath(m.id)+path, nil)
	exitOnError(err)
	request.Header.Set("Authorization", "Bearer "+m.adminToken)
	answer, err := httpClient.Do(request)
	if err != nil {
		return nil, false
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode == 503 {
		return nil, false
	}
	m.checkAnswer(answer.StatusCode == 200 && len(body) > 0, "S13 block status", "%s: status %d: %.300q", answer.Request.URL, answer.StatusCode, body)
	for answer.StatusCode == 200 && len(body) > 0 {
		message, size := protowire.ConsumeBytes(body)
		blocks, body = append(blocks, decodeBlock(message)), body[size:]
	}
	return blocks, strings.Contains(answer.Header.Get("Cache-Control"), "immutable")
}
