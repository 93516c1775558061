//go:build !linux

package scheduler

func readProcessorTimes() processorTimes { return processorTimes{} }
