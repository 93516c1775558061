package main

// Clock jumps for one child process, on x86-64. Only its private copy of the vDSO changes.

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// clockStub calls clock_gettime and adds the seconds that follow it: one int64 each for CLOCK_REALTIME and CLOCK_MONOTONIC.
var clockStub = []byte{
	0xb8, 0xe4, 0, 0, 0, // mov eax, SYS_clock_gettime
	0x0f, 0x05, // syscall
	0x83, 0xff, 0x01, // cmp edi, 1
	0x77, 0x0e, // ja return
	0x48, 0x8d, 0x0d, 0x08, 0, 0, 0, // lea rcx, [offsets]
	0x48, 0x8b, 0x0c, 0xf9, // mov rcx, [rcx+rdi*8]
	0x48, 0x01, 0x0e, // add [rsi], rcx
	0xc3, // return: ret
}

// shiftClocks moves the process's wall clock and its monotonic clock. The shifts add up until the process ends.
func (n *node) shiftClocks(wallSeconds, monotonicSeconds int64) error {
	if runtime.GOARCH != "amd64" {
		return fmt.Errorf("GOARCH=%s: a clock jump needs amd64", runtime.GOARCH)
	}
	if err := n.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	defer func() { _ = n.sendSignal(syscall.SIGCONT) }() // the next step finds an exit
	time.Sleep(30 * time.Millisecond)
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", n.process.Pid))
	var start, end int64
	if _, err := fmt.Sscanf(string(regexp.MustCompile(`.*\[vdso]`).Find(mappings)), "%x-%x", &start, &end); err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.process.Pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return err
	}
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, _ := library.DynamicSymbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })
	if index < 0 {
		return errors.New("the vDSO has no symbol __vdso_clock_gettime")
	}
	entryOffset, stubOffset := int(symbols[index].Value), len(image)-len(clockStub)-16
	copy(image[stubOffset:], clockStub)
	for clockID, seconds := range []int64{wallSeconds, monotonicSeconds} {
		field := image[len(image)-16+8*clockID:]
		binary.LittleEndian.PutUint64(field, binary.LittleEndian.Uint64(field)+uint64(seconds))
	}
	copy(image[entryOffset:], binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(stubOffset-entryOffset-5))) // jmp clockStub
	_, err = memory.WriteAt(image, start)
	return err
}
