package rawsocket

import "syscall"

// findRawConn keeps every socket from these functions.

func sendVector(uintptr, *[3][]byte) (int, syscall.Errno) { return 0, syscall.EWINDOWS }

func receive(uintptr, []byte) (int, syscall.Errno) { return 0, syscall.EWINDOWS }
