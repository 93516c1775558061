package wire

// SuccessorFlag is set in Version.Index if the next version belongs to the same atomic
// group. A node without groups would discard a new field and split the group, whereas it
// forwards this index unchanged and, as the leader, refuses it.
const SuccessorFlag uint64 = 1 << 63

// GetChainIndex returns Index without SuccessorFlag and RefusalFlag.
func (v *Version) GetChainIndex() uint64 { return v.GetIndex() &^ (SuccessorFlag | RefusalFlag) }

// HasSuccessor reports whether the next version belongs to the same atomic group.
func (v *Version) HasSuccessor() bool { return v.GetIndex()&SuccessorFlag != 0 }
