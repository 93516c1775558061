package eventlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"
)

// AppendRecord appends the canonical encoding of event to records: ClientID, ID,
// Type, the scope and Data. Each string is a uvarint length and its bytes. The
// scope is the uvarint 0 for the whole store, else the key count plus 1 and the keys.
func AppendRecord(records []byte, event *Event) []byte {
	records = appendField(records, event.ClientID)
	records = appendField(records, event.ID)
	records = appendField(records, event.Type)
	if event.ConflictKeys.IsWholeStore() {
		records = append(records, 0)
	} else {
		records = binary.AppendUvarint(records, uint64(len(event.ConflictKeys))+1)
		for _, key := range event.ConflictKeys {
			records = appendField(records, key)
		}
	}
	return appendField(records, event.Data)
}

func appendField[T string | []byte](records []byte, value T) []byte {
	return append(binary.AppendUvarint(records, uint64(len(value))), value...)
}

// Record is a decoded event together with its encoding.
type Record struct {
	Event
	Bytes []byte
}

// NewRecord encodes event. The result shares no memory with it.
func NewRecord(event *Event) Record {
	size := len(event.ClientID) + len(event.ID) + len(event.Type) + len(event.Data) + 16
	reader := NewReader(AppendRecord(make([]byte, 0, size), event))
	reader.Next()
	reader.Record.Seq, reader.Record.Topics = event.Seq, slices.Clone(event.Topics)
	return reader.Record
}

// DecodeRecord decodes data, which must hold exactly one record.
func DecodeRecord(data []byte) (Record, error) {
	reader := NewReader(data)
	if reader.Next() && len(reader.rest) == 0 {
		return reader.Record, nil
	}
	if reader.err != nil {
		return Record{}, reader.err
	}
	return Record{}, fmt.Errorf("%d bytes do not hold exactly one record: %w", len(data), ErrInvalid)
}

// DecodeKey returns the key of a record without decoding the rest. It is unspecified for a malformed one.
func DecodeKey(record []byte) EventKey {
	reader := NewReader(record)
	return EventKey{ClientID: reader.readString(), ID: reader.readString()}
}

// DecodeRecords decodes concatenated records.
func DecodeRecords(data []byte) ([]Record, error) {
	var records []Record
	reader := NewReader(data)
	for reader.Next() {
		records = append(records, reader.Record)
	}
	return records, reader.Err()
}

// Reader iterates over concatenated records without copying them. It checks the
// encoding only; Event.Validate checks the content.
type Reader struct {
	// Record is the current record, with Seq 0.
	Record Record
	rest   []byte
	err    error
}

// NewReader returns a Reader that is positioned before the first record.
func NewReader(records []byte) Reader { return Reader{rest: records} }

// Next decodes the next record. It returns false at the end or on an error.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	start, record := r.rest, &r.Record
	record.ClientID, record.ID, record.Type = r.readString(), r.readString(), r.readString()
	record.ConflictKeys, record.Topics = nil, nil
	if tag := r.readLength(); tag > 0 {
		record.ConflictKeys = Scope{}
		for index := 1; index < tag && r.err == nil; index++ {
			record.ConflictKeys = append(record.ConflictKeys, r.readString())
		}
	}
	record.Data = r.readBytes()
	size := len(start) - len(r.rest)
	record.Bytes = start[:size:size]
	return r.err == nil
}

// Rest returns the records after the current one.
func (r *Reader) Rest() []byte { return r.rest }

// Err returns the error that ended the iteration, if any.
func (r *Reader) Err() error { return r.err }

// readLength reads a uvarint that is minimal, so that an event has one encoding,
// and that does not exceed the number of remaining bytes.
func (r *Reader) readLength() int {
	length, size := binary.Uvarint(r.rest)
	if size <= 0 || length > uint64(len(r.rest)-size) || (size > 1 && r.rest[size-1] == 0) {
		if r.err == nil {
			r.err = fmt.Errorf("record has a malformed length %d bytes before the end: %w", len(r.rest), ErrInvalid)
		}
		r.rest = nil
		return 0
	}
	r.rest = r.rest[size:]
	return int(length)
}

func (r *Reader) readBytes() []byte {
	length := r.readLength()
	value := r.rest[:length:length]
	r.rest = r.rest[length:]
	return value
}

// readString shares memory with the record, which is immutable.
func (r *Reader) readString() string {
	value := r.readBytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}
