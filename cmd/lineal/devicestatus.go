package main

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/server/node/inspection"
)

func printStoreDetails(output io.Writer, details *inspection.StoreDetails) {
	printStoreStatus(output, &details.StoreStatus)
	if len(details.MarkedSeqs) > 0 {
		fmt.Fprintf(output, "\nMarked events: %v\n", details.MarkedSeqs)
	}
	if details.MayOmitMarks {
		fmt.Fprintln(output, "\nMarked events may be missing: no replica was confirmed as current.")
	}
	fmt.Fprintf(output, "\nConnected devices: %d\n", details.DeviceCount)
	if len(details.UnlistedNodes) > 0 {
		fmt.Fprintf(output, "The nodes %v did not list their devices.\n", details.UnlistedNodes)
	}
	if len(details.Devices) > 0 {
		fmt.Fprintln(output, "CLIENT\tNODE\tSTATE\tLAG\tREDUCER\tLAST ERROR")
	}
	for _, device := range details.Devices {
		version, lastError := "-", "-"
		if device.ReducerVersion != 0 {
			version = strconv.FormatUint(device.ReducerVersion, 10)
		}
		if device.LastError != "" {
			// Quoting keeps a device's control characters from the terminal.
			lastError = fmt.Sprintf("%s %q", device.LastErrorTime.Format(time.RFC3339), device.LastError)
		}
		fmt.Fprintf(output, "%s\t%d\t%s\t%d\t%s\t%s\n", device.ClientID, device.NodeID, device.State, device.Lag, version, lastError)
	}
	if omittedCount := details.DeviceCount - len(details.Devices); omittedCount > 0 {
		fmt.Fprintf(output, "and %d more\n", omittedCount)
	}
}
