package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

type flags struct {
	Inputs     *regexp.Regexp `default:"." help:"Selects the inputs by name."`
	Operations *regexp.Regexp `default:"." help:"Selects the operations by name."`
	Scale      float64        `default:"1" help:"Multiplies the size of every input."`
	Seed       uint64         `help:"Seed of the inputs; random by default."`
	Directory  string         `type:"existingdir" help:"Parent of the temporary directory, and so the disk that is measured."`
	Executable string         `type:"existingfile" default:"bin/lineal" help:"Path of the lineal binary."`
}

// operation is one timed use of an interface. It fails on a wrong answer.
type operation struct {
	name string
	run  func(*session) error
}

// The order matters: restore replaces the cluster, and needs the files of backup.
var (
	storeOperations = []operation{
		{"export", measureExport}, {"tail", measureTail},
		{"http-page", measurePages}, {"http-stream", measureStream},
		{"go-reader", measureGoReader}, {"go-catch-up", measureGoCatchUp},
		{"node-catch-up", measureNodeCatchUp}, {"chromium-catch-up", measureChromiumCatchUp},
	}
	clusterOperations = []operation{{"restart", measureRestart}, {"backup-restore", measureBackupAndRestore}}
	writeOperations   = []operation{
		{"http-push", measurePushes}, {"go-commit", measureGoCommits},
		{"node-commit", measureNodeCommits}, {"chromium-commit", measureChromiumCommits},
	}
)

func main() {
	var options flags
	parser := kong.Parse(&options)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(runBenchmark(ctx, options))
}

func runBenchmark(ctx context.Context, options flags) (err error) {
	if options.Directory, err = os.MkdirTemp(options.Directory, "lineal-interfaces-"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Directory)
	if options.Seed == 0 {
		options.Seed = uint64(rand.Uint32())
	}
	limits, err := measureHardware(options.Directory)
	if err != nil {
		return fmt.Errorf("measure the hardware: %w", err)
	}
	fmt.Printf("Seed %d, scale %g. %s\n", options.Seed, options.Scale, limits)
	for _, shape := range shapes {
		if options.Inputs.MatchString(shape.name) {
			if err := runInput(ctx, options, limits, shape); err != nil {
				return fmt.Errorf("input %s: %w", shape.name, err)
			}
		}
	}
	return nil
}

func runInput(ctx context.Context, options flags, limits hardware, shape shape) (err error) {
	options.Directory = filepath.Join(options.Directory, shape.name)
	if err := os.Mkdir(options.Directory, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(options.Directory)
	s := &session{ctx: ctx, flags: options, hardware: limits}
	if s.input, err = generateInput(shape, options, s.getPath("input.jsonl")); err != nil {
		return err
	}
	fmt.Printf("\n%s\n", s.input)
	printHeader()
	defer s.stopCluster()
	if err := s.startCluster(); err != nil {
		return err
	}
	if s.input.storeCount > 1 {
		if err := loadStores(s); err != nil {
			return fmt.Errorf("load the stores: %w", err)
		}
		return s.runOperations(clusterOperations)
	}
	if err := measureImport(s); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	if err := s.runOperations(slices.Concat(storeOperations, clusterOperations)); err != nil {
		return err
	}
	s.input.loadBacklog(options)
	return s.runOperations(writeOperations)
}

func (s *session) runOperations(operations []operation) error {
	for _, operation := range operations {
		if s.Operations.MatchString(operation.name) {
			if err := operation.run(s); err != nil {
				return fmt.Errorf("%s: %w", operation.name, err)
			}
		}
	}
	return nil
}
