package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// typescriptProgram is written by npm run build:bench.
const typescriptProgram = "sdk/client/bench/dist/main.js"

// runTypeScript decodes the output of the TypeScript SDK's benchmark into result.
func (s *session) runTypeScript(result any, arguments ...string) error {
	var output bytes.Buffer
	err := s.runProgram(&output, "node", append([]string{typescriptProgram, "--reducer=entities", "--urls=" + strings.Join(s.urls, ",")}, arguments...)...)
	if !slices.Contains(arguments, "--sqlite") {
		// The child process only drives the browser, whose usage is unknown.
		s.childUsage = &usage{}
	}
	return cmp.Or(err, json.Unmarshal(output.Bytes(), result))
}

func measureNodeCatchUp(s *session) error { return measureTypeScriptCatchUp(s, "Node.js", "--sqlite") }

func measureChromiumCatchUp(s *session) error { return measureTypeScriptCatchUp(s, "Chromium") }

func measureNodeCommits(s *session) error { return measureTypeScriptCommits(s, "Node.js", "--sqlite") }

func measureChromiumCommits(s *session) error { return measureTypeScriptCommits(s, "Chromium") }

func measureTypeScriptCatchUp(s *session, platform string, arguments ...string) error {
	in := s.input
	var result struct {
		DurationMs   float64 `json:"durationMs"`
		ReopenMs     float64 `json:"reopenMs"`
		ReducerMs    float64 `json:"reducerMs"`
		ViewChecksum uint32  `json:"viewChecksum"`
	}
	m, err := s.measureJob(func() error { return s.runTypeScript(&result, append(arguments, "catch-up", "--store="+storeID)...) })
	if err = cmp.Or(err, compareViews(result.ViewChecksum, in.viewChecksum)); err != nil {
		return err
	}
	m.duration = convertMilliseconds(result.DurationMs)
	printRow(platform+" catch-up", in.eventCount, m, bound{"reducer", convertMilliseconds(result.ReducerMs)}, s.boundByDisk(in.viewSize))
	printRow(platform+" reopen", 0, measurement{duration: convertMilliseconds(result.ReopenMs)},
		bound{"parser", convertMilliseconds(result.ReducerMs * float64(in.viewSize) / float64(in.text.size))})
	return nil
}

func measureTypeScriptCommits(s *session, platform string, arguments ...string) error {
	in := s.input
	return s.reportCommits(platform, func() (result commitResult, err error) {
		err = s.runTypeScript(&result, append(arguments, "commit", "--store="+platform, "--file="+in.path,
			fmt.Sprint("--event-count=", len(in.backlog)), fmt.Sprint("--single-count=", in.countSingleCommits()))...)
		return result, err
	})
}
