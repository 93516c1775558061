package replication

import (
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. It discards the informational messages, of
// which an election in each of a thousand groups would produce ten.
type raftLogger struct {
	logger *slog.Logger
	group  uint64
}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l raftLogger) Panic(values ...any)   { l.Panicf("%s", fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Debug("raft warning", "group", l.group, "detail", fmt.Sprintf(format, values...))
}

func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error("raft error", "group", l.group, "detail", fmt.Sprintf(format, values...))
}

func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }

func (l raftLogger) Panicf(format string, values ...any) {
	panic(fmt.Sprintf("raft group %d: %s", l.group, fmt.Sprintf(format, values...)))
}
