package pushstate

// overlap compares the input of a push with that of an interrupted one. Equal events have no
// identity, so it is the only evidence of a rerun.
//
// Taking an ID by mistake corrects itself: the real rerun draws another, so each line of each input is
// still stored once. Deleting an ID by mistake does not. So an input with a line of its own deletes none.
type overlap struct {
	isSameFile, isFromFlags bool
	// lineCount is that of the new input. The other counts are of the interrupted one's lines.
	lineCount                              int
	reportedCount, unfinishedCount         int
	sharedReportedCount                    int
	sharedUnfinishedCount, sharedLineCount int
}

// measureOverlap takes the number of the push's lines with each digest.
func measureOverlap(push Push, lineCounts map[Digest]int, file *stateFile) overlap {
	reportedCount := int(min(file.progress.FinishedCount, uint64(len(file.entries))))
	return overlap{
		isSameFile: push.Path != "" && push.Path == file.header.Path, isFromFlags: push.IsFromFlags,
		lineCount: len(push.Lines), reportedCount: reportedCount, unfinishedCount: len(file.entries) - reportedCount,
		sharedReportedCount:   countSharedLines(file.entries[:reportedCount], lineCounts),
		sharedUnfinishedCount: countSharedLines(file.entries[reportedCount:], lineCounts),
		sharedLineCount:       countSharedLines(file.entries, lineCounts),
	}
}

// countSharedLines counts each line for at most one of entries.
func countSharedLines(entries []entry, lineCounts map[Digest]int) (sharedCount int) {
	usedCounts := map[Digest]int{}
	for _, current := range entries {
		if usedCounts[current.digest] < lineCounts[current.digest] {
			usedCounts[current.digest]++
			sharedCount++
		}
	}
	return sharedCount
}

// countDifferences counts the lines that only one of the inputs has.
func (o overlap) countDifferences() int {
	return o.lineCount + o.reportedCount + o.unfinishedCount - 2*o.sharedLineCount
}

func (o overlap) hasMostLines() bool {
	return 2*o.sharedLineCount > o.reportedCount+o.unfinishedCount
}

// resumes reports whether the push takes IDs. Each success raises the evidence that it needs,
// but the unchanged input always has enough.
func (o overlap) resumes(interrupted header) bool {
	switch {
	case interrupted.IsContinued:
		return o.sharedUnfinishedCount > 0 && o.hasMostLines()
	case interrupted.IsSuperseded || o.isFromFlags:
		isCorrection := o.sharedReportedCount > max(1, o.reportedCount/2) && o.lineCount > o.sharedReportedCount
		return o.sharedUnfinishedCount > 0 || o.isSameFile || isCorrection
	default:
		return true
	}
}

// isRemainder reports whether the input is the interrupted one with finished lines deleted, and nothing added.
func (o overlap) isRemainder() bool {
	if 2*o.sharedUnfinishedCount <= o.unfinishedCount {
		return false
	} else if o.isSameFile {
		return o.sharedLineCount == o.lineCount
	}
	return o.sharedUnfinishedCount == o.lineCount && o.lineCount > 1
}
