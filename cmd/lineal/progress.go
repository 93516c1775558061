package main

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

const progressInterval = 200 * time.Millisecond

// showProgress keeps one line of the terminal up to date until stop is called.
// getCount is called concurrently. totalCount is 0 if it is unknown.
func showProgress(label string, totalCount uint64, getCount func() uint64) (stop func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func() {}
	}
	// Spaces erase the line, because a Windows console may not interpret escape sequences.
	lineLength := 0
	replaceLine := func(text string) {
		fmt.Fprintf(os.Stderr, "\r%*s\r%s", lineLength, "", text)
		lineLength = len(text)
	}
	stopped := make(chan struct{})
	var printer sync.WaitGroup
	printer.Go(func() {
		for startTime := time.Now(); ; {
			select {
			case <-time.After(progressInterval):
				replaceLine(formatProgress(label, getCount(), totalCount, time.Since(startTime)))
			case <-stopped:
				replaceLine("")
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		printer.Wait()
	})
}

func formatProgress(label string, eventCount, totalCount uint64, elapsed time.Duration) string {
	text := fmt.Sprintf("%s: %d events", label, eventCount)
	if totalCount > 0 && eventCount <= totalCount {
		text += fmt.Sprintf(" of %d (%d%%)", totalCount, 100*eventCount/totalCount)
	}
	return fmt.Sprintf("%s, %.0f/s", text, float64(eventCount)/elapsed.Seconds())
}
