package scheduler

import (
	"time"

	"golang.org/x/sys/windows"
)

func getCPUTime() time.Duration {
	var creation, exit, kernel, user windows.Filetime
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user) // fails only for invalid arguments
	convertTicks := func(ticks windows.Filetime) time.Duration {
		return 100 * time.Duration(int64(ticks.HighDateTime)<<32|int64(ticks.LowDateTime))
	}
	return convertTicks(kernel) + convertTicks(user)
}
