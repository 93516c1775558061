package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
)

// maxBufferedInputSize is the size from which a pipe's content goes to a temporary file.
const maxBufferedInputSize = 16 << 20

// sliceRegularFile returns the unread part of file, or nil if that is not a regular file.
// Every pass over the result reads the same range, even if the file grows.
func sliceRegularFile(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, offset, info.Size()-offset), err
}

// startPass returns a reader of its own, because a read of the previous pass may still be running.
func startPass(input *io.SectionReader) io.Reader { return io.NewSectionReader(input, 0, input.Size()) }

// readWholeInput returns the unread part of file. It reads a pipe to its end.
func readWholeInput(ctx context.Context, file *os.File) (*io.SectionReader, error) {
	input, err := sliceRegularFile(file)
	if input != nil || err != nil {
		return input, err
	}
	// A read of the standard input cannot be interrupted.
	done := make(chan struct{})
	go func() {
		defer close(done)
		input, err = bufferPipe(file)
	}()
	select {
	case <-done:
		return input, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func bufferPipe(pipe io.Reader) (*io.SectionReader, error) {
	start, err := io.ReadAll(io.LimitReader(pipe, maxBufferedInputSize))
	if err != nil || len(start) < maxBufferedInputSize {
		return io.NewSectionReader(bytes.NewReader(start), 0, int64(len(start))), err
	}
	temporary, err := createTransientFile("lineal-input-")
	var size int64
	if err == nil {
		size, err = io.Copy(temporary, io.MultiReader(bytes.NewReader(start), pipe))
	}
	if err != nil {
		return nil, fmt.Errorf("copy the input to a temporary file in %s: %w", os.TempDir(), err)
	}
	return io.NewSectionReader(temporary, 0, size), nil
}
