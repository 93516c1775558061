package storage

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// commandVersion changes with every new kind of operation: a replica that does
	// not know one must stop, because skipping it would make the replicas diverge.
	commandVersion = 3

	operationCommit        = 1
	operationDeleteStore   = 2
	operationClearValues   = 3
	operationSetValue      = 4
	operationReviveStore   = 5
	operationAppendSummary = 6

	maxCommitHeaderSize = 64
)

// StoreCommit is a commit to one store.
type StoreCommit struct {
	StoreID string
	Commit  eventlog.Commit
}

// StoreSummary is the result of Summary.Encode for one store.
type StoreSummary struct {
	StoreID string
	Data    []byte
}

// Command is the content of one Raft entry of a partition.
type Command struct {
	// Term is the proposer's term. The command has no effect in an entry of another term.
	Term    uint64
	Commits []StoreCommit
	// Summaries follow Commits.
	Summaries []StoreSummary
	// DeletedStores lists the stores to delete, after both. Then those of RevivedStores that are deleted become empty stores.
	DeletedStores, RevivedStores []string
	// Values are stored in order, after all earlier ones are deleted if ClearsValues. They have one result together.
	Values       []Value
	ClearsValues bool
	// lacksRevivalIndex marks a command before version 3. Other replicas may have applied it without setting Head.RevivalIndex.
	lacksRevivalIndex bool
}

// EncodeCommand returns the data of a Raft entry.
func EncodeCommand(command Command) []byte {
	size := maxCommitHeaderSize
	for index := range command.Commits {
		block := &command.Commits[index].Commit.Block
		size += maxCommitHeaderSize + len(command.Commits[index].StoreID) + len(block.Data) + len(block.Metadata)
	}
	data := appendUints(make([]byte, 0, size), commandVersion, command.Term,
		uint64(len(command.Commits)+len(command.Summaries)+len(command.DeletedStores)+len(command.RevivedStores)+len(command.Values))+encodeFlags(command.ClearsValues))
	for index := range command.Commits {
		storeID, commit := command.Commits[index].StoreID, &command.Commits[index].Commit
		data = appendBytes(appendUints(data, operationCommit), storeID)
		data = appendBytes(appendBlockHeader(data, &commit.Block), commit.Block.Data)
		data = appendUints(data, uint64(len(commit.Tombstones)))
		for _, key := range commit.Tombstones {
			data = appendBytes(appendBytes(data, key.ClientID), key.ID)
		}
	}
	for _, summary := range command.Summaries {
		data = appendBytes(appendBytes(appendUints(data, operationAppendSummary), summary.StoreID), summary.Data)
	}
	for _, storeID := range command.DeletedStores {
		data = appendBytes(appendUints(data, operationDeleteStore), storeID)
	}
	for _, storeID := range command.RevivedStores {
		data = appendBytes(appendUints(data, operationReviveStore), storeID)
	}
	if command.ClearsValues {
		data = appendBytes(appendUints(data, operationClearValues), "")
	}
	for _, value := range command.Values {
		data = appendBytes(appendBytes(appendUints(data, operationSetValue), value.Key), value.Data)
	}
	return appendChecksum(data)
}

// DecodeCommand is the inverse of EncodeCommand. The blocks share memory with data.
func DecodeCommand(data []byte) (Command, error) {
	payload, isValid := cutChecksum(nil, data)
	if !isValid {
		return Command{}, fmt.Errorf("command of %d bytes has a wrong checksum: %w", len(data), eventlog.ErrCorrupt)
	}
	decoder := decoder{data: payload}
	version := decoder.readUint()
	if version == 0 || version > commandVersion {
		return Command{}, fmt.Errorf("command has version %d, expected 1 to %d: %w", version, commandVersion, ErrUnsupportedVersion)
	}
	command := Command{Term: decoder.readUint()}
	for remainingCount := decoder.readCount(2); remainingCount > 0 && !decoder.isMalformed; remainingCount-- {
		switch kind, name := decoder.readUint(), string(decoder.readBytes()); kind {
		case operationCommit:
			commit := eventlog.Commit{Block: decoder.readBlockHeader()}
			commit.Block.Data = decoder.readBytes()
			for range decoder.readCount(2) {
				commit.Tombstones = append(commit.Tombstones, eventlog.EventKey{ClientID: string(decoder.readBytes()), ID: string(decoder.readBytes())})
			}
			command.Commits = append(slices.Grow(command.Commits, remainingCount), StoreCommit{name, commit})
		case operationAppendSummary:
			command.Summaries = append(command.Summaries, StoreSummary{name, decoder.readBytes()})
		case operationDeleteStore:
			command.DeletedStores = append(command.DeletedStores, name)
		case operationReviveStore:
			command.RevivedStores, command.lacksRevivalIndex = append(command.RevivedStores, name), version < 3
		case operationClearValues:
			command.ClearsValues = true
		case operationSetValue:
			value := Value{Key: name}
			if data := decoder.readBytes(); len(data) > 0 {
				value.Data = data
			}
			command.Values = append(command.Values, value)
		default:
			decoder.fail()
		}
	}
	return command, decoder.finish("command")
}

func appendBlockHeader(data []byte, block *eventlog.Block) []byte {
	hasMetadata := len(block.Metadata) > 0
	data = appendUints(appendCursor(appendCursor(data, block.Start), block.End), encodeFlags(block.IsCompressed, hasMetadata), uint64(block.PlainSize))
	if hasMetadata {
		data = appendBytes(data, []byte(block.Metadata))
	}
	return data
}

func (d *decoder) readBlockHeader() eventlog.Block {
	block := eventlog.Block{Start: d.readCursor(), End: d.readCursor()}
	hasMetadata := false
	d.readFlags(&block.IsCompressed, &hasMetadata)
	if block.PlainSize = int(d.readUint()); hasMetadata {
		block.Metadata = d.readBytes()
	}
	return block
}
