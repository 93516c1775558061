package wire

// SuccessorFlag is set in Version.Index if the next version belongs to the same atomic group.
const SuccessorFlag uint64 = 1 << 63

// GetChainIndex returns Index without SuccessorFlag.
func (v *Version) GetChainIndex() uint64 { return v.GetIndex() &^ SuccessorFlag }

// HasSuccessor reports whether the next version belongs to the same atomic group.
func (v *Version) HasSuccessor() bool { return v.GetIndex()&SuccessorFlag != 0 }
