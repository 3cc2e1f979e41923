package delivery

import (
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// suspendTimeout ends the wait for a suspension that the kernel discards, as it does without a shell.
const suspendTimeout = 100 * time.Millisecond

// processGroup is a command with its descendants. On a terminal, it is the foreground job.
type processGroup struct {
	id              int
	hasLeaderExited bool
	leaderStatus    syscall.WaitStatus
	// terminal is the controlling terminal, or nil.
	terminal *os.File
	// adoptedIDs are the other groups that the command has left behind, such as that of a nested supervisor's command.
	adoptedIDs []int
	// foreignIDs are the groups of children that predate the command, such as those of a script that ran exec.
	foreignIDs []int
}

func startProcessGroup(path string, arguments, environment []string) (*processGroup, error) {
	g := &processGroup{foreignIDs: listChildGroups()}
	g.terminal, _ = os.Open("/dev/tty") // Fails for a process without one.
	attributes := &syscall.SysProcAttr{Setpgid: true, Foreground: isForeground(os.Stdin, syscall.Getpgrp()), Ctty: syscall.Stdin}
	// A process in the background can take the terminal back only if it ignores SIGTTOU. The command
	// would inherit that, whereas a handler reverts to the default.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTTOU)
	process, err := os.StartProcess(path, arguments, &os.ProcAttr{Env: environment, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: attributes})
	signal.Ignore(syscall.SIGTTOU)
	if err != nil {
		if attributes.Foreground { // The child took the terminal before its exec failed.
			g.setForeground(syscall.Getpgrp())
		}
		g.releaseTerminal()
		return nil, err
	}
	g.id = process.Pid
	return g, process.Release()
}

func isForeground(terminal *os.File, groupID int) bool {
	foregroundID, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && foregroundID == groupID
}

func (g *processGroup) setForeground(groupID int) {
	_ = unix.IoctlSetPointerInt(int(g.terminal.Fd()), unix.TIOCSPGRP, groupID) // Fails after a hangup.
}

// releaseTerminal returns the terminal to the job that started the group.
func (g *processGroup) releaseTerminal() {
	if g.terminal == nil {
		return
	}
	if slices.ContainsFunc(g.listIDs(), func(id int) bool { return isForeground(g.terminal, id) }) {
		g.setForeground(syscall.Getpgrp())
	}
	_ = g.terminal.Close() // It was never written.
}

func (g *processGroup) listIDs() []int { return append([]int{g.id}, g.adoptedIDs...) }

func (g *processGroup) sendSignal(number syscall.Signal) {
	for _, id := range g.listIDs() {
		_ = syscall.Kill(-id, number) // Fails only if no member is left that this process may signal.
	}
}

// listChildGroups omits this process's own group, and any in another session: a daemon has detached on purpose.
func listChildGroups() (groupIDs []int) {
	ownSessionID, _ := unix.Getsid(0) // Fails only for another process.
	for _, processID := range listChildren() {
		groupID, groupErr := unix.Getpgid(processID)
		if sessionID, err := unix.Getsid(processID); groupErr == nil && err == nil && sessionID == ownSessionID && groupID != syscall.Getpgrp() {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

// adoptGroups sends a signal to each group that the command's exited processes have left behind, and
// includes those groups in later signals and in isEmpty. It reports whether it found one.
func (g *processGroup) adoptGroups(number syscall.Signal) (isFound bool) {
	for _, id := range listChildGroups() {
		if !slices.Contains(g.foreignIDs, id) && !slices.Contains(g.listIDs(), id) {
			g.adoptedIDs, isFound = append(g.adoptedIDs, id), true
			_ = syscall.Kill(-id, number) // As in sendSignal.
		}
	}
	return isFound
}

// reapChildren collects every exited child, adopted ones included.
func (g *processGroup) reapChildren() {
	for {
		var status syscall.WaitStatus
		switch processID, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED, nil); {
		case processID <= 0:
			return
		case processID != g.id:
		case !status.Stopped():
			g.hasLeaderExited, g.leaderStatus = true, status
		case g.terminal != nil && status.StopSignal() != syscall.SIGSTOP:
			g.relaySuspension(status.StopSignal())
		}
	}
}

// relaySuspension handles a stop by the terminal. The shell watches only this process, so it stops too,
// unless the command merely needs a terminal that this process holds.
func (g *processGroup) relaySuspension(cause syscall.Signal) {
	if cause == syscall.SIGTSTP || !isForeground(g.terminal, syscall.Getpgrp()) {
		continued := make(chan os.Signal, 1)
		signal.Notify(continued, syscall.SIGCONT)
		defer signal.Stop(continued)
		_ = syscall.Kill(0, syscall.SIGTSTP) // A process may always signal itself.
		select {
		case <-continued:
		case <-time.After(suspendTimeout):
		}
	}
	if isForeground(g.terminal, syscall.Getpgrp()) {
		g.setForeground(g.id)
	}
	g.sendSignal(syscall.SIGCONT)
}

func (g *processGroup) isEmpty() bool {
	return g.hasLeaderExited && !slices.ContainsFunc(g.listIDs(), func(id int) bool { return !errors.Is(syscall.Kill(-id, 0), syscall.ESRCH) })
}

// wasInterrupted reports that SIGINT ended the leader on a terminal, which sends it to the whole group.
func (g *processGroup) wasInterrupted() bool {
	return g.terminal != nil && g.leaderStatus.Signaled() && g.leaderStatus.Signal() == syscall.SIGINT
}

func (g *processGroup) getExitStatus() int {
	if g.leaderStatus.Signaled() {
		return 128 + int(g.leaderStatus.Signal())
	}
	return g.leaderStatus.ExitStatus()
}
