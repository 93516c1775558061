package cluster

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// diskCalls are the system calls that read or sync a file. Sockets use read, and files pread64.
var diskCalls = []uint32{unix.SYS_PREAD64, unix.SYS_FSYNC, unix.SYS_FDATASYNC}

// notification and notificationResponse are the structures of seccomp_unotify(2).
type notification struct {
	id uint64
	_  [72]byte
}

type notificationResponse struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// startIntercepted starts p under a seccomp filter that holds each of diskCalls for the
// result of getDelay. That needs neither privileges nor a hook in the server.
func startIntercepted(p *process, getDelay func() time.Duration) error {
	listeners, errs := make(chan int), make(chan error)
	go func() {
		// The child inherits the filter of this thread, which ends with the goroutine. Its
		// end would also kill the child; see NewChildCommand.
		runtime.LockOSThread()
		listener, err := installFilter()
		if err != nil {
			errs <- fmt.Errorf("install a seccomp filter for slow_disk: %w", err)
			return
		}
		listeners <- listener
		err = p.Start()
		if errs <- err; err == nil {
			<-p.exited
		}
	}()
	select {
	case listener := <-listeners:
		go releaseCalls(listener, getDelay)
		return <-errs
	case err := <-errs:
		return err
	}
}

func installFilter() (listener int, err error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the number of the call
	for index, call := range diskCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jt: uint8(len(diskCalls) - index)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

// releaseCalls returns when no thread has the filter any more.
func releaseCalls(listener int, getDelay func() time.Duration) {
	var delayed sync.WaitGroup
	defer unix.Close(listener)
	defer delayed.Wait()
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(descriptors, -1); descriptors[0].Revents&unix.POLLHUP != 0 || (err != nil && !errors.Is(err, unix.EINTR)) {
			return
		}
		var call notification
		// A signal to the caller withdraws its call, so both requests may fail. The caller repeats it.
		if descriptors[0].Revents&unix.POLLIN == 0 || !sendRequest(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
			continue
		}
		release := func() {
			response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			sendRequest(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
		}
		if delay := getDelay(); delay > 0 {
			delayed.Go(func() { time.Sleep(delay); release() })
		} else {
			release()
		}
	}
}

func sendRequest(listener int, request uintptr, argument unsafe.Pointer) (hasSucceeded bool) {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
	return errno == 0
}
