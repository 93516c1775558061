package peerwire

// targetBatchSize keeps a batch far below the transport's limit for one message.
const targetBatchSize = 4 << 20

// SplitBatch divides messages into the first batch and the rest.
func SplitBatch[M interface{ SizeVT() int }](messages []M) (batch, rest []M) {
	size := 0
	for index := 1; index < len(messages); index++ {
		if size += messages[index-1].SizeVT(); size >= targetBatchSize {
			return messages[:index:index], messages[index:]
		}
	}
	return messages, nil
}
