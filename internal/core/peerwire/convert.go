// Package peerwire holds the messages between nodes, generated from
// proto/lineal/peer/v1, and their conversions. A message is immutable once sent.
package peerwire

import (
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// NewAppendRequest converts request without copying its events.
func NewAppendRequest(storeID string, request sequencer.AppendRequest) *Request {
	message := &Append{
		Records: request.Records, TopicLists: request.TopicLists, BaseSeq: request.BaseSeq, Refusal: request.Refusal,
		WaitForTurn: request.WaitForTurn, Turn: request.Turn, RequiresTurn: request.RequiresTurn,
		ChecksCut: request.ChecksCut, IsRestore: request.IsRestore, IsLookup: request.IsLookup, MapVersion: request.MapVersion,
		Summary: request.Summary, StoreGeneration: uint64(request.StoreGeneration),
	}
	if request.Import != nil {
		message.Import = wire.EncodeBlockWithMetadata(*request.Import)
	}
	return &Request{StoreId: storeID, Body: &Request_Append{message}}
}

// NewReadHeadRequest asks for a head that includes every acknowledged event.
func NewReadHeadRequest(storeID string) *Request {
	return &Request{StoreId: storeID, Body: &Request_ReadHead{&Empty{}}}
}

// NewReadBarrierRequest asks for an applied entry that covers every acknowledged event of a partition.
func NewReadBarrierRequest(partition uint64) *Request {
	return &Request{Partition: &partition, Body: &Request_ReadHead{&Empty{}}}
}

// NewDeleteStoreRequest asks for the permanent deletion of a store.
func NewDeleteStoreRequest(storeID string) *Request {
	return &Request{StoreId: storeID, Body: &Request_DeleteStore{&Deletion{}}}
}

// Decode is the inverse of NewAppendRequest.
func (a *Append) Decode() sequencer.AppendRequest {
	request := sequencer.AppendRequest{
		Records: a.GetRecords(), TopicLists: a.GetTopicLists(), BaseSeq: a.GetBaseSeq(), Refusal: a.GetRefusal(),
		WaitForTurn: a.GetWaitForTurn(), Turn: a.GetTurn(), RequiresTurn: a.GetRequiresTurn(), IsRestore: a.GetIsRestore(), IsLookup: a.GetIsLookup(),
	}
	if a.GetImport() != nil {
		request.Import = new(a.GetImport().Decode())
	}
	return request
}

// EncodeAppendResult converts result.
func EncodeAppendResult(result sequencer.AppendResult) *AppendResult {
	message := &AppendResult{
		Status: int32(result.Status), FirstSeq: result.FirstSeq, HeadSeq: result.HeadSeq, Turn: result.Turn, Code: result.Code, Message: result.Message,
	}
	for _, duplicate := range result.Duplicates {
		message.Duplicates = append(message.Duplicates, &Duplicate{Index: uint32(duplicate.Index), Seq: duplicate.Outcome.Seq, IsRefused: duplicate.Outcome.IsRefused})
	}
	return message
}

// Decode is the inverse of EncodeAppendResult.
func (r *AppendResult) Decode() sequencer.AppendResult {
	result := sequencer.AppendResult{
		Status: sequencer.AppendStatus(r.GetStatus()), FirstSeq: r.GetFirstSeq(), HeadSeq: r.GetHeadSeq(), Turn: r.GetTurn(), Code: r.GetCode(), Message: r.GetMessage(),
	}
	for _, duplicate := range r.GetDuplicates() {
		outcome := eventlog.Outcome{Seq: duplicate.GetSeq(), IsRefused: duplicate.GetIsRefused()}
		result.Duplicates = append(result.Duplicates, sequencer.Duplicate{Index: int(duplicate.GetIndex()), Outcome: outcome})
	}
	return result
}

// Head returns the answer to a request from NewReadHeadRequest.
func (r *Response) Head() eventlog.Cursor {
	return eventlog.Cursor{Seq: r.GetHeadSeq(), Hash: r.GetHeadHash()}
}

// NewHistoryRequest asks for a change of the partition of storeID.
func NewHistoryRequest(storeID string, change *HistoryChange) *Request {
	return &Request{StoreId: storeID, Body: &Request_ChangeHistory{change}}
}

// NewRevivalEndRequest asks to open a revived store.
func NewRevivalEndRequest(storeID string, end *RevivalEnd) *Request {
	return &Request{StoreId: storeID, Body: &Request_EndRevival{end}}
}

// DecodeEpochKey converts a field epoch_key.
func DecodeEpochKey(data []byte) (key eventlog.EpochKey) {
	copy(key[:], data)
	return key
}
