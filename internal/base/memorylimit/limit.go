// Package memorylimit keeps a process within the memory of its machine and
// its cgroups. It reads the files of Linux, and knows no limit on other systems.
package memorylimit

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Limit is one bound on the memory of this process. Other processes may use it too.
type Limit struct {
	Name string
	// UsedSize excludes the page cache, which the kernel can reclaim.
	Size, UsedSize int64
}

// cgroupLayout names the files of one cgroup version, and the fields of its memory.stat.
type cgroupLayout struct {
	mountPath, limitFile string
	usageFields          []string
}

var (
	cgroupV1 = cgroupLayout{"sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}}
	cgroupV2 = cgroupLayout{"sys/fs/cgroup", "memory.max", []string{"anon", "shmem", "sock"}}
)

// ReadCapacity returns the size of the smallest limit, or 0 if none is known.
func ReadCapacity() int64 {
	limits := readLimits("/", 0)
	if len(limits) == 0 {
		return 0
	}
	return slices.MinFunc(limits, func(a, b Limit) int { return cmp.Compare(a.Size, b.Size) }).Size
}

// readLimits omits the limits that it cannot read below rootPath. maxResidentSize,
// unless it is 0, limits this process alone.
func readLimits(rootPath string, maxResidentSize int64) (limits []Limit) {
	files, err := procfs.NewFS(filepath.Join(rootPath, "proc"))
	if err != nil {
		return nil
	}
	if info, err := files.Meminfo(); err == nil && info.MemTotalBytes != nil && info.MemAvailableBytes != nil {
		limits = append(limits, Limit{"the machine", int64(*info.MemTotalBytes), int64(*info.MemTotalBytes - *info.MemAvailableBytes)})
	}
	self, err := files.Self()
	if err != nil {
		return limits
	}
	if maxResidentSize > 0 {
		if stat, err := self.Stat(); err == nil {
			limits = append(limits, Limit{"this process", maxResidentSize, int64(stat.ResidentMemory())})
		}
	}
	cgroups, _ := self.Cgroups() // A kernel without cgroups has no such limit.
	for _, cgroup := range cgroups {
		if cgroup.HierarchyID == 0 {
			limits = cgroupV2.appendLimits(limits, rootPath, cgroup.Path)
		} else if slices.Contains(cgroup.Controllers, "memory") {
			limits = cgroupV1.appendLimits(limits, rootPath, cgroup.Path)
		}
	}
	return limits
}

// appendLimits appends the limits of a cgroup and its ancestors. In a container, the
// mount's root may be the only one of their directories.
func (l cgroupLayout) appendLimits(limits []Limit, rootPath, cgroupPath string) []Limit {
	directory := filepath.Join(rootPath, l.mountPath, cgroupPath)
	// A missing file, "max" and the 2^63 of version 1 all mean no limit.
	text, _ := os.ReadFile(filepath.Join(directory, l.limitFile))
	if size, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 62); err == nil {
		limits = append(limits, Limit{"cgroup " + cgroupPath, size, l.readUsedSize(directory)})
	}
	if parentPath := path.Dir(cgroupPath); parentPath != cgroupPath {
		return l.appendLimits(limits, rootPath, parentPath)
	}
	return limits
}

func (l cgroupLayout) readUsedSize(directory string) (usedSize int64) {
	text, _ := os.ReadFile(filepath.Join(directory, "memory.stat")) // Without it the limit is never reached.
	for line := range strings.Lines(string(text)) {
		if field, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(l.usageFields, field) {
			size, _ := strconv.ParseInt(value, 10, 64)
			usedSize += size
		}
	}
	return usedSize
}
