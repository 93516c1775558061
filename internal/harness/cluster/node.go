package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// maxLogExcerptSize bounds the part of a crashed node's log that an error quotes.
const maxLogExcerptSize = 3000

// Node is one node of a Cluster, across restarts.
type Node struct {
	// URL is the base URL of the node's HTTP API.
	URL           string
	dataDirectory string
	command       []string
	onCrash       func(error)
	network       networkInterface
	// diskDelays is nil unless the disk calls of the node are intercepted.
	diskDelays *settings

	mutex sync.Mutex
	// process is nil while the node is killed.
	process               *process
	killCount, pauseCount int
	// pastCPUTime is that of the processes that have exited.
	pastCPUTime time.Duration
}

type process struct {
	*exec.Cmd
	killed, exited chan struct{}
}

// StartNode runs command as a node outside any Cluster, such as a server of another
// system. onCrash is called if it exits by itself.
func StartNode(url, dataDirectory string, command []string, onCrash func(error)) (*Node, error) {
	node := &Node{URL: url, dataDirectory: dataDirectory, command: command, onCrash: onCrash}
	return node, node.start()
}

func (n *Node) start() error {
	logPath := n.dataDirectory + ".log"
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.URL, err)
	}
	defer logFile.Close()
	p := &process{NewChildCommand(n.command...), make(chan struct{}), make(chan struct{})}
	p.Stdout, p.Stderr = logFile, logFile
	if n.diskDelays != nil {
		err = startIntercepted(p, n.diskDelays.getMaximum)
	} else {
		err = p.Start()
	}
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.URL, err)
	}
	n.process = p
	go func() {
		_ = p.Wait() // ProcessState describes the exit.
		close(p.exited)
		select {
		case <-p.killed:
		default:
			n.onCrash(fmt.Errorf("node %s exited by itself (%v); from %s:\n%s", n.URL, p.ProcessState, logPath, readLogExcerpt(logPath)))
		}
	}()
	if n.pauseCount > 0 {
		return n.suspend()
	}
	return nil
}

// readLogExcerpt returns the start of the last panic, or else the end of the log.
func readLogExcerpt(path string) string {
	data, _ := os.ReadFile(path) // The excerpt only adds detail to another error.
	log := string(data)
	offset := max(strings.LastIndex(log, "\npanic: "), strings.LastIndex(log, "\nfatal error: "))
	if offset < 0 {
		offset = max(0, len(log)-maxLogExcerptSize)
	}
	return log[offset:min(len(log), offset+maxLogExcerptSize)]
}

// Kill sends SIGKILL and waits for the exit.
func (n *Node) Kill() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killCount++
	if p := n.process; p != nil {
		close(p.killed)
		_ = p.Process.Kill() // It fails only if the process has already exited.
		<-p.exited
		if p.ProcessState != nil {
			n.pastCPUTime += p.ProcessState.UserTime() + p.ProcessState.SystemTime()
		}
		n.process = nil
	}
}

// Restart undoes one Kill.
func (n *Node) Restart() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.killCount--; n.killCount > 0 {
		return nil
	}
	return n.start()
}

// Pause sends SIGSTOP and waits until all threads have stopped.
func (n *Node) Pause() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pauseCount++; n.pauseCount > 1 || n.process == nil {
		return nil
	}
	return n.suspend()
}

func (n *Node) suspend() error {
	err := n.process.Process.Signal(syscall.SIGSTOP)
	for isWaiting := err == nil; isWaiting; isWaiting = errors.Is(err, syscall.EINTR) {
		_, err = syscall.Wait4(n.process.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	if err != nil {
		return fmt.Errorf("pause node %s: %w", n.URL, err)
	}
	return nil
}

// Resume undoes one Pause.
func (n *Node) Resume() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pauseCount--; n.pauseCount > 0 || n.process == nil {
		return nil
	}
	return n.process.Process.Signal(syscall.SIGCONT)
}

// CopyDisk makes a crash-consistent copy of the data directory, for which it pauses
// the node, and returns the copy's path.
func (n *Node) CopyDisk() (string, error) {
	copyDirectory, err := os.MkdirTemp(filepath.Dir(n.dataDirectory), filepath.Base(n.dataDirectory)+"-copy")
	if err == nil {
		err = errors.Join(n.Pause(), os.CopyFS(copyDirectory, os.DirFS(n.dataDirectory)), n.Resume())
	}
	if err != nil {
		return "", fmt.Errorf("copy disk of node %s: %w", n.URL, err)
	}
	return copyDirectory, nil
}

// ReplaceDisk replaces the data directory of a killed node by a result of CopyDisk
// or, if copyDirectory is empty, by an empty directory.
func (n *Node) ReplaceDisk(copyDirectory string) error {
	if err := os.RemoveAll(n.dataDirectory); err != nil {
		return err
	}
	if copyDirectory == "" {
		return os.Mkdir(n.dataDirectory, 0o755)
	}
	return os.Rename(copyDirectory, n.dataDirectory)
}

// Usage is the resource use of a node.
type Usage struct {
	// CPUTime is cumulative.
	CPUTime      time.Duration
	ResidentSize int64
}

// ReadUsage returns the node's use across restarts. It requires /proc.
func (n *Node) ReadUsage() (Usage, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return Usage{CPUTime: n.pastCPUTime}, nil
	}
	entry, err := procfs.NewProc(n.process.Process.Pid)
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.Stat()
	return Usage{n.pastCPUTime + time.Duration(status.CPUTime()*float64(time.Second)), int64(status.ResidentMemory())}, err
}

// ReadDiskSize returns the bytes that are allocated to the files of the data directory.
func (n *Node) ReadDiskSize() (size int64) {
	const blockSize = 512
	// Files that the node removes during the walk count as 0.
	_ = filepath.WalkDir(n.dataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			size += status.Blocks * blockSize
		}
		return nil
	})
	return size
}

// IsRunning reports that the node is neither killed nor paused.
func (n *Node) IsRunning() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process != nil && n.pauseCount == 0
}
