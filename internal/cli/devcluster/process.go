package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	stopTimeout     = 10 * time.Second
	pauseTimeout    = 30 * time.Second
	pollInterval    = 20 * time.Millisecond
	maxLogTailBytes = 2 << 10
)

// Errors of a Process.
var (
	ErrNotRunning     = errors.New("process is not running")
	ErrAlreadyRunning = errors.New("process is already running")
)

// Process is one replica, issuer or gateway, across its restarts. Its methods are safe for concurrent use; set
// its fields before Start.
type Process struct {
	// Name is like "org1/replica".
	Name string
	// Command is the binary and its arguments, by default: BINARY replica|issuer|gateway --config FILE.
	Command []string
	// Environment holds NAME=VALUE entries in addition to the parent's.
	Environment []string
	// CPUs, if not empty, are the only CPUs on which the process runs.
	CPUs []int
	// PrepareThread, if set, runs on the thread that starts the process, which inherits that thread's namespaces.
	PrepareThread func() error

	ConfigPath, DataDirectory, LogPath, PIDPath string

	listenAddress, metricsAddress string
	onExit                        func(*Process, error)

	mutex sync.Mutex
	run   *processRun // The latest; nil before the first Start.
}

type processRun struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
}

func (r *processRun) isRunning() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (p *Process) getRun() *processRun {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.run
}

// IsRunning reports whether the process exists. A paused process does.
func (p *Process) IsRunning() bool { return p.getRun().isRunning() }

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	if run := p.getRun(); run.isRunning() {
		return run.command.Process.Pid
	}
	return 0
}

// Start starts the process, with its output appended to LogPath. It does not wait for it to listen.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run.isRunning() {
		return fmt.Errorf("%w: %s", ErrAlreadyRunning, p.Name)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, config.PrivateFileMode)
	if err != nil {
		return err
	}
	defer log.Close()
	run := &processRun{command: exec.Command(p.Command[0], p.Command[1:]...), exited: make(chan struct{})}
	run.command.Env = append(os.Environ(), p.Environment...)
	run.command.Stdout, run.command.Stderr = log, log
	exited, err := StartChild(run.command, p.CPUs, p.PrepareThread)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	go p.supervise(run, exited)
	p.run = run
	return config.WriteFile(p.PIDPath, fmt.Appendf(nil, "%d\n", run.command.Process.Pid), config.PublicFileMode)
}

// StartChild starts command so that it does not outlive this process; cpus and prepareThread are as in Process.
// The channel receives the result of command.Wait, and is then closed.
func StartChild(command *exec.Cmd, cpus []int, prepareThread func() error) (<-chan error, error) {
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		defer close(exited)
		// The thread must outlive the child. It is never unlocked, so its CPU affinity and namespaces end with it.
		runtime.LockOSThread()
		attributes, err := prepareChild(cpus)
		if err == nil && prepareThread != nil {
			err = prepareThread()
		}
		if err == nil {
			command.SysProcAttr = attributes
			err = command.Start()
		}
		started <- err
		if err == nil {
			exited <- command.Wait()
		}
	}()
	return exited, <-started
}

func (p *Process) supervise(run *processRun, exited <-chan error) {
	<-exited //nolint:errcheck // ProcessState holds the outcome.
	close(run.exited)
	if p.onExit != nil && !run.isExitExpected.Load() {
		go p.onExit(p, p.describeExit(run))
	}
}

func (p *Process) describeExit(run *processRun) error {
	return fmt.Errorf("%w: %s ended with %s; %s ends with:\n%s", ErrNotRunning, p.Name, run.command.ProcessState, p.LogPath, p.ReadLogTail())
}

// ReadLogTail returns the last lines of the log, or why they cannot be read.
func (p *Process) ReadLogTail() string {
	log, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, seekErr := log.Seek(-maxLogTailBytes, io.SeekEnd) // Fails for a shorter log, which is read whole.
	tail, err := io.ReadAll(io.LimitReader(log, 2*maxLogTailBytes))
	if err != nil {
		return err.Error()
	}
	if seekErr == nil {
		tail = tail[bytes.IndexByte(tail, '\n')+1:]
	}
	return string(bytes.TrimSpace(tail))
}

// Pause suspends the process with SIGSTOP, and returns once it has stopped. Its threads keep running
// until one of them has taken the signal, which on a busy machine is long enough to answer a read.
func (p *Process) Pause() error {
	run := p.getRun()
	if err := p.sendSignal(run, syscall.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(pauseTimeout); hasRunningThread(run.command.Process.Pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s has not stopped within %s of SIGSTOP", p.Name, pauseTimeout)
		}
	}
	return nil
}

// hasRunningThread reports whether /proc lists a thread of the process that is neither stopped nor dead.
// Without /proc it reports false.
func hasRunningThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // The pattern is well formed.
	return slices.ContainsFunc(paths, func(path string) bool {
		stat, _ := os.ReadFile(path) // A thread that has exited has no state.
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		return len(fields) > 0 && !bytes.ContainsAny(fields[0], "TtZX")
	})
}

// Resume continues a paused process.
func (p *Process) Resume() error { return p.sendSignal(p.getRun(), syscall.SIGCONT) }

func (p *Process) sendSignal(run *processRun, signal os.Signal) error {
	if !run.isRunning() {
		return fmt.Errorf("%w: %s", ErrNotRunning, p.Name)
	}
	if err := run.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrNotRunning, p.Name, err)
	}
	return nil
}

// Kill ends the process with SIGKILL and waits for its exit. It returns ErrNotRunning if there was
// nothing to kill.
func (p *Process) Kill() error {
	run := p.getRun()
	if run != nil {
		run.isExitExpected.Store(true)
	}
	if err := p.sendSignal(run, syscall.SIGKILL); err != nil {
		return err
	}
	<-run.exited
	return nil
}

// Stop ends the process, if it is running, with SIGTERM, and after a timeout with SIGKILL.
func (p *Process) Stop() {
	run := p.getRun()
	if run == nil {
		return
	}
	run.isExitExpected.Store(true)
	// Each signal fails only if the process has already exited.
	_ = p.sendSignal(run, syscall.SIGTERM)
	_ = p.sendSignal(run, syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { _ = p.sendSignal(run, syscall.SIGKILL) })
	defer timer.Stop()
	<-run.exited
}

// Restart kills the process if it is running, and starts it.
func (p *Process) Restart() error {
	p.killIfRunning()
	return p.Start()
}

// Wipe kills the process if it is running, and deletes its data directory.
func (p *Process) Wipe() error {
	p.killIfRunning()
	return os.RemoveAll(p.DataDirectory)
}

func (p *Process) killIfRunning() {
	if run := p.getRun(); run != nil && p.Kill() != nil {
		<-run.exited
	}
}

// WaitUntilListening waits until the process accepts connections. If it exits instead, the error
// holds the end of its log.
func (p *Process) WaitUntilListening(ctx context.Context) error {
	run := p.getRun()
	if run == nil {
		return fmt.Errorf("%w: %s", ErrNotRunning, p.Name)
	}
	for {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", p.listenAddress)
		if err == nil {
			return connection.Close()
		}
		select {
		case <-run.exited:
			return p.describeExit(run)
		case <-ctx.Done():
			return fmt.Errorf("%s does not listen on %s: %w; %s ends with:\n%s", p.Name, p.listenAddress, ctx.Err(), p.LogPath, p.ReadLogTail())
		case <-time.After(pollInterval):
		}
	}
}
