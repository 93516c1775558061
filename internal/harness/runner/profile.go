package runner

import (
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
)

// startCPUProfile does nothing without a CPUProfilePath.
func (g *generator) startCPUProfile() (stop func()) {
	if g.config.CPUProfilePath == "" {
		return func() {}
	}
	file, err := os.Create(g.config.CPUProfilePath)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		g.logger.Warn("cannot write --cpu-profile", "error", err)
	}
	return func() { pprof.StopCPUProfile(); file.Close() }
}

// writeHeapProfile does nothing if path is empty.
func writeHeapProfile(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	runtime.GC()
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}
