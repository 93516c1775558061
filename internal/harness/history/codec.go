package history

import "encoding/binary"

// codec encodes or decodes the records of a series. One function for each type does both, so
// the two cannot disagree. Only the process that wrote the bytes reads them, so they have no version.
type codec struct {
	isDecoding bool
	// input is a string, so that decoded strings share its memory.
	input  string
	output []byte
}

func transcodeNumber[T ~uint64 | ~int64 | ~int](c *codec, value *T) {
	if !c.isDecoding {
		c.output = binary.AppendUvarint(c.output, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint([]byte(c.input[:min(len(c.input), binary.MaxVarintLen64)]))
	*value, c.input = T(decoded), c.input[size:]
}

func transcodeString(value *string, c *codec) {
	size := len(*value)
	if transcodeNumber(c, &size); c.isDecoding {
		*value, c.input = c.input[:size], c.input[size:]
	} else {
		c.output = append(c.output, *value...)
	}
}

// transcodeSlice keeps the difference between nil and empty.
func transcodeSlice[T any](c *codec, values *[]T, transcode func(*T, *codec)) {
	tag := 0
	if *values != nil {
		tag = len(*values) + 1
	}
	if transcodeNumber(c, &tag); c.isDecoding && tag > 0 {
		*values = make([]T, tag-1)
	}
	for index := range *values {
		transcode(&(*values)[index], c)
	}
}

// transcodePresence reports whether the fields of an optional value follow.
func transcodePresence[T any](c *codec, value **T) bool {
	count := 0
	if *value != nil {
		count = 1
	}
	if transcodeNumber(c, &count); c.isDecoding && count > 0 {
		*value = new(T)
	}
	return count > 0
}

func (v *Version) transcode(c *codec) {
	transcodeString(&v.ID, c)
	transcodeNumber(c, &v.Hash)
	transcodeSlice(c, &v.Keys, transcodeString)
	if transcodeSlice(c, &v.Topics, transcodeString); !transcodePresence(c, &v.Condition) {
		return
	}
	transcodeString(&v.Condition.Job, c)
	transcodeString(&v.Condition.ExpectedRevision, c)
	transcodeString(&v.Condition.Revision, c)
}

func (m *Commit) transcode(c *codec) {
	transcodeNumber(c, &m.Time)
	m.Version.transcode(c)
	transcodeString(&m.OnConflict, c)
	transcodeString(&m.GroupID, c)
}

func (r *Replay) transcode(c *codec) {
	transcodeString(&r.ID, c)
	transcodeNumber(c, &r.Hash)
	transcodeNumber(c, &r.TopicHash)
	transcodeNumber(c, &r.Position)
	transcodeNumber(c, &r.Seen)
	transcodeSlice(c, &r.Predecessors, (*Version).transcode)
}

func (o *Outcome) transcode(c *codec) {
	transcodeNumber(c, &o.Time)
	transcodeString(&o.ID, c)
	transcodeString(&o.Kind, c)
	transcodeNumber(c, &o.Seq)
	transcodeNumber(c, &o.Hash)
}

func (s *Step) transcode(c *codec) {
	transcodeNumber(c, &s.Time)
	transcodeString(&s.Kind, c)
	transcodeNumber(c, &s.FirstSeq)
	transcodeNumber(c, &s.LastSeq)
	transcodeNumber(c, &s.Digest)
	if transcodeSlice(c, &s.IDs, transcodeString); transcodePresence(c, &s.Subscription) {
		transcodeSlice(c, &s.Subscription.Names, transcodeString)
		transcodeSlice(c, &s.Subscription.Prefixes, transcodeString)
	}
}
