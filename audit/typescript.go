package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// nodeJSStartDuration delays the kill of a process, which would otherwise seldom sync on a busy machine.
const nodeJSStartDuration = 2 * time.Second

//go:embed device.mjs
var typeScriptProgram string

var typeScriptCommand = []string{"node", "--input-type=module", "--eval", typeScriptProgram}

// findTypeScriptSDK returns the built SDK of the checkout that has the working directory.
func findTypeScriptSDK() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	directory := filepath.Join(filepath.Dir(strings.TrimSpace(string(output))), "sdk", "client", "dist")
	if err == nil {
		_, err = os.Stat(filepath.Join(directory, "index.js"))
	}
	if err != nil {
		return "", fmt.Errorf("find the TypeScript SDK: %w; run make build-typescript sqlite-addon", err)
	}
	return directory, nil
}

// encodeCommits plans the commits of a TypeScript process, so that both SDKs share one generator.
func (d *deviceConfig) encodeCommits() (io.Reader, error) {
	random, commits := rand.New(rand.NewPCG(d.Seed, 0)), []plannedCommit{}
	for duration := time.Duration(0); duration < d.CommitDuration; duration += commits[len(commits)-1].Delay {
		commits = append(commits, d.planCommit(random))
	}
	encoded, err := json.Marshal(commits)
	return bytes.NewReader(encoded), err
}

// followWithTypeScript is followWithSDK and recordSyncs in a process of the TypeScript SDK.
func (a *actor) followWithTypeScript(ctx, finalContext context.Context, config deviceConfig) {
	input, inputWriter, err := os.Pipe()
	if err == nil {
		defer input.Close()
		context.AfterFunc(ctx, func() { inputWriter.Close() })
		config.Seed = a.random.Uint64()
		err = a.recordProcess(finalContext, typeScriptCommand, config, input)
	}
	if err != nil {
		a.addFailure("TypeScript reader: %v", err)
	}
}
