package simulator

import "time"

// CPUCosts is the time that a replica's front end takes on its one core. With the zero value it takes none.
type CPUCosts struct {
	// Message is per message received from a client. Read and Write are per read or write of a frame.
	Message, Read, Write time.Duration
	// FirstMemberRead, if not zero, replaces Read for member 0.
	FirstMemberRead time.Duration
}

func (p *process) getReadCost() time.Duration {
	costs := p.simulation.options.CPUCosts
	if p.member == 0 && costs.FirstMemberRead != 0 {
		return costs.FirstMemberRead
	}
	return costs.Read
}

// cpu runs the readers of the sockets and the front end's worker in turn. Consensus has other cores.
type cpu struct {
	cpuTasks []func()
	// cpuCost is that of the task that runs.
	cpuCost time.Duration
	// unflushedSockets have messages of that task.
	unflushedSockets []*socket
}

// runOnCPU flushes the front end's effects once the time that task has added to cpuCost has passed.
func (p *process) runOnCPU(task func()) {
	if p.cpuTasks = append(p.cpuTasks, task); len(p.cpuTasks) == 1 {
		p.scheduleAfter(0, p.runCPUTasks)
	}
}

func (p *process) runCPUTasks() {
	for len(p.cpuTasks) > 0 && p.isRunning() {
		p.cpuCost = 0
		if p.cpuTasks[0](); p.cpuCost > 0 {
			p.scheduleAfter(p.cpuCost, func() {
				p.finishCPUTask()
				p.runCPUTasks()
			})
			return
		}
		p.finishCPUTask()
	}
}

// flushAfterTask sends a socket's messages once the running task has taken its time, or at once without one.
func (p *process) flushAfterTask(unflushed *socket) {
	if len(p.cpuTasks) == 0 {
		unflushed.Flush()
	} else {
		p.unflushedSockets = append(p.unflushedSockets, unflushed)
	}
}

func (p *process) finishCPUTask() {
	for _, unflushed := range p.unflushedSockets {
		unflushed.Flush()
	}
	p.unflushedSockets = nil
	p.cpuTasks = p.cpuTasks[1:]
}
