package eventlog

import "iter"

// JoinBlocks returns consecutive blocks as one uncompressed block, in the memory of buffer if that is large enough.
func JoinBlocks(buffer []byte, blocks iter.Seq[Block]) (joined Block, _ error) {
	var metadata MetadataBuilder
	records, isFirst := buffer[:0], true
	for block := range blocks {
		plain, err := block.DecompressInto(records[len(records):])
		if err != nil {
			return Block{}, err
		}
		if isFirst {
			joined.Start, isFirst = plain.Start, false
		}
		records, joined.End = append(records, plain.Data...), plain.End
		metadata.Add(plain.Metadata, plain.EventCount())
	}
	joined.Data, joined.PlainSize, joined.Metadata = records, len(records), metadata.Build()
	return joined, nil
}
