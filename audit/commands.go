package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// buildCommand returns a command against urls, which is killed when ctx ends.
func (c *cluster) buildCommand(ctx context.Context, binary string, urls []string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, append(arguments, "--url", strings.Join(urls, ","))...)
	if c.certificatePath != "" {
		command.Env = append(os.Environ(), "LINEAL_TOKEN="+getAdminToken(), "LINEAL_CA_FILE="+c.certificatePath)
	}
	return command
}

func (c *cluster) runLineal(ctx context.Context, binary string, urls []string, arguments ...string) error {
	output, err := c.buildCommand(ctx, binary, urls, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lineal %v: %w: %.500s", arguments, err, output)
	}
	return nil
}

// exportWithKills continues one export file until ctx ends, and then completes it.
func (a *actor) exportWithKills(ctx, finalContext context.Context, c *cluster, binary, path string) {
	for ctx.Err() == nil {
		exportContext, cancel := context.WithTimeout(ctx, drawDuration(a.random, 4*time.Second))
		arguments := []string{"export", a.storeID, "-o", path, "--retry-timeout=-1s"}
		if a.random.IntN(3) > 0 {
			arguments = append(arguments, "--follow")
		}
		if err := c.runLineal(exportContext, binary, a.urls, arguments...); err != nil && exportContext.Err() == nil {
			a.addFailure("%v", err)
		}
		cancel()
	}
	if err := c.runLineal(finalContext, binary, a.urls, "export", a.storeID, "-o", path); err != nil {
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
