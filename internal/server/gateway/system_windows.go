package gateway

// getMaxDescriptorCount returns the fixed limit on a process's handles.
func getMaxDescriptorCount() int { return 1 << 24 }
