package main

import (
	"os"
	"testing"
)

// runsMainVariable makes the test binary behave as the lineal command.
const runsMainVariable = "TEST_RUNS_LINEAL_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runsMainVariable) != "" {
		main()
		return
	}
	m.Run()
}
