package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// runLineal runs a command against urls, and kills it when ctx ends.
func runLineal(ctx context.Context, binary string, urls []string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, binary, append(arguments, "--url", strings.Join(urls, ","))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lineal %v: %w: %.500s", arguments, err, output)
	}
	return nil
}

// exportWithKills continues one export file until ctx ends, and then completes it.
func (a *actor) exportWithKills(ctx, finalContext context.Context, binary, path string) {
	for ctx.Err() == nil {
		exportContext, cancel := context.WithTimeout(ctx, drawDuration(a.random, 4*time.Second))
		arguments := []string{"export", a.storeID, "-o", path, "--retry-timeout=-1s"}
		if a.random.IntN(3) > 0 {
			arguments = append(arguments, "--follow")
		}
		if err := runLineal(exportContext, binary, a.urls, arguments...); err != nil && exportContext.Err() == nil {
			a.addFailure("%v", err)
		}
		cancel()
	}
	if err := runLineal(finalContext, binary, a.urls, "export", a.storeID, "-o", path); err != nil {
		a.addFailure("%v", err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		a.addFailure("read export: %v", err)
	}
	for line := range strings.Lines(string(content)) {
		a.addJSONDelivery(line)
	}
}
