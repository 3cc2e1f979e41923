package delivery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

// groupPollInterval applies after the leader's exit: a member that is not our child causes no SIGCHLD.
const groupPollInterval = 10 * time.Millisecond

// maxSignal is Linux's SIGRTMAX. Package signal ignores a number that the system lacks.
const maxSignal = 64

// unforwardedSignals cannot be caught, belong to job control, or arise from this process's own activity.
var unforwardedSignals = []syscall.Signal{
	syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU, syscall.SIGCONT, syscall.SIGCHLD, syscall.SIGURG, syscall.SIGPIPE, syscall.SIGPROF,
}

// Supervisor runs a command in a process group of its own, and restarts it when its environment changes.
// It reaps every child of this process, as process 1 must, so nothing else here may start one.
type Supervisor struct {
	// Path is the executable, and Arguments include its name.
	Path      string
	Arguments []string
	// StopTimeout is the time between SIGTERM and SIGKILL.
	StopTimeout time.Duration
	// MaxRestartDelay bounds a random delay between a change and its restart, which spreads the restarts
	// of a fleet.
	MaxRestartDelay time.Duration
}

// CheckEnvironment fails if the system would refuse to start the command with environment.
func (s Supervisor) CheckEnvironment(environment []string) error {
	const pointerBytes, interpreterBytes = 8, 2 << 10 // The kernel adds the "#!" lines of a script.
	byteCount := 2*len(s.Path) + interpreterBytes
	for _, text := range slices.Concat(s.Arguments, environment) {
		byteCount += len(text) + 1 + pointerBytes
	}
	if limit := getArgumentLimit(); byteCount > limit {
		return fmt.Errorf("the arguments and variables need %d bytes, and the system's limit is %d", byteCount, limit)
	}
	return nil
}

// Run starts the command with initial, and again with the latest value from replacements. It forwards
// signals to the group. When the command has exited by itself and the group is empty, it returns the exit
// status: 128+N if signal N ended it. It starts nothing if ctx has ended, which covers a signal that
// arrived before forwarding began.
func (s Supervisor) Run(ctx context.Context, initial []string, replacements <-chan []string) (exitStatus int, err error) {
	signals, childSignals := make(chan os.Signal, 16), make(chan os.Signal, 1)
	for number := syscall.SIGHUP; number <= maxSignal; number++ {
		// Under nohup, the command inherits that SIGHUP is ignored.
		if !slices.Contains(unforwardedSignals, number) && !signal.Ignored(number) {
			signal.Notify(signals, number)
		}
	}
	defer signal.Stop(signals)
	signal.Notify(childSignals, syscall.SIGCHLD)
	defer signal.Stop(childSignals)
	adoptOrphans()
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	for environment := initial; environment != nil; {
		group, err := startProcessGroup(s.Path, s.Arguments, environment)
		if err != nil {
			return 0, err
		}
		run := &commandRun{Supervisor: s, group: group, current: environment, latest: environment}
		environment = run.waitForExit(replacements, signals, childSignals)
		group.releaseTerminal()
		exitStatus = group.getExitStatus()
	}
	return exitStatus, nil
}

// commandRun is the life of one process group. A timer's channel is nil unless it is running.
type commandRun struct {
	Supervisor
	group           *processGroup
	current, latest []string
	isRestarting    bool
	// restartTimer is the random delay of a restart.
	restartTimer <-chan time.Time
	// survivalTimer runs after a forwarded SIGINT or SIGTERM. Until it fires, the command counts as
	// shutting down and is not restarted.
	survivalTimer <-chan time.Time
	killTimer     <-chan time.Time
	isKilled      bool
}

// waitForExit returns, when the group is empty, the environment for the next run or nil.
func (r *commandRun) waitForExit(replacements <-chan []string, signals, childSignals <-chan os.Signal) []string {
	var pollTimer <-chan time.Time
	for {
		select {
		case received := <-signals:
			r.forwardSignal(received.(syscall.Signal))
		case r.latest = <-replacements:
			if r.restartTimer == nil {
				r.restartTimer = time.After(rand.N(max(1, r.MaxRestartDelay)))
			}
		case <-r.restartTimer:
			r.restartTimer = nil
		case <-r.survivalTimer:
			r.survivalTimer = nil
		case <-r.killTimer:
			if r.isKilled && r.group.hasLeaderExited { // The rest are another user's, or another parent's zombies.
				return r.getNextEnvironment()
			}
			r.group.sendSignal(syscall.SIGKILL)
			r.killTimer, r.isKilled = time.After(max(r.StopTimeout, time.Second)), true
		case <-childSignals:
		case <-pollTimer:
		}
		r.group.reapChildren()
		switch {
		case r.group.isEmpty():
			r.stopGroup() // Starts the timeout of any adopted group.
			if !r.group.adoptGroups(r.getStopSignal()) {
				return r.getNextEnvironment()
			}
			pollTimer = time.After(groupPollInterval)
		case r.group.hasLeaderExited:
			r.stopGroup()
			pollTimer = time.After(groupPollInterval)
		case r.killTimer == nil && r.restartTimer == nil && r.survivalTimer == nil && !slices.Equal(r.latest, r.current):
			r.isRestarting = true
			r.stopGroup()
		}
	}
}

func (r *commandRun) getStopSignal() syscall.Signal {
	if r.isKilled {
		return syscall.SIGKILL
	}
	return syscall.SIGTERM
}

func (r *commandRun) getNextEnvironment() []string {
	if r.isRestarting {
		return r.latest
	}
	return nil
}

func (r *commandRun) forwardSignal(number syscall.Signal) {
	if number == syscall.SIGINT || number == syscall.SIGTERM {
		wasRestarting := r.isRestarting
		r.isRestarting, r.survivalTimer = false, time.After(r.StopTimeout)
		if wasRestarting { // The group already has its SIGTERM.
			return
		}
	}
	r.group.sendSignal(number)
}

// stopGroup sends no second request to stop, which many servers take as an order to abort their drain.
func (r *commandRun) stopGroup() {
	if r.killTimer != nil {
		return
	}
	if r.survivalTimer == nil && !r.group.wasInterrupted() {
		r.group.sendSignal(syscall.SIGTERM)
	}
	r.killTimer = time.After(r.StopTimeout)
}
