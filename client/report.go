package client

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// reportState is what a Store tells operators through its node. The Store's mutex guards it.
type reportState struct {
	// reportedError stays after the error is overcome.
	reportedError      string
	reportedStaleCount int
	// reportConnection is the latest connection that a node has welcomed.
	reportConnection *connection
}

func (s *Store) newReport() *wire.Report {
	return &wire.Report{ReducerVersion: uint64(s.options.ReducerVersion), LastError: s.reportedError, FailedSeq: s.failedSeq}
}

func (s *Store) startReports(connection *connection) {
	s.reportConnection = connection
	s.sendReport()
}

func (s *Store) sendReport() {
	if s.reportConnection != nil && s.reportConnection.ctx.Err() == nil {
		s.reportConnection.send(&wire.ClientMessage{Body: &wire.ClientMessage_Report{Report: s.newReport()}})
	}
}

// reportStatus follows every change of the status. No other error hides a failure of Reduce.
func (s *Store) reportStatus() {
	if core := &s.machineStatus; core.StaleDecisionCount > s.reportedStaleCount && s.reducerErr == nil {
		s.reportedStaleCount = core.StaleDecisionCount
		s.reportError(errors.New(core.LastStaleReason))
	}
	if err := cmp.Or(s.callbackErr, s.connectionErr, s.machineStatus.PushError); err != nil && s.reducerErr == nil {
		s.reportError(err)
	}
}

func (s *Store) reportError(err error) {
	if text := strings.ToValidUTF8(fmt.Sprintf("%.256s", err), "?"); text != s.reportedError {
		s.reportedError = text
		s.sendReport()
	}
}
