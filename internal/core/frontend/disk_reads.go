package frontend

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxDiskReadsPerCompany bounds the threads that wait for the disk, and the partial answers that wait with them. A
// further query waits on its worker, and its identity pays for that time.
const maxDiskReadsPerCompany = 32

// errNeedsDisk reports an evaluation that continues after its diskRead.
var errNeedsDisk = fmt.Errorf("%w: a value is not in the page cache", errTurnEnded)

// diskRead is a query that has missed the page cache, and is evaluated apart from the workers.
type diskRead struct {
	reader *membership.Identity
	// query belongs to the evaluator's decoder, which is idle until answer or err is set.
	query          *wire.Query
	includesResult bool
	company        *companyAccount

	answer *wire.ReadAnswer
	err    error
}

// readState is Node.Read, but may return errNeedsDisk. The next call, which must have the same query, then has the answer.
func (e *evaluator) readState(reader *membership.Identity, query *wire.Query, includesResult bool) (*wire.ReadAnswer, error) {
	source, company := e.connection.server.node, e.connection.account.company
	if finished := e.diskRead; finished != nil {
		e.diskRead = nil
		if finished.reader == reader {
			return finished.answer, finished.err
		}
	}
	if e.watches != nil { // The change log is recent, so it is in memory.
		return source.Read(reader, query, e.sequence, includesResult)
	}
	answer, err := source.ReadCached(reader, query, e.sequence, includesResult)
	if !errors.Is(err, mvcc.ErrNotCached) {
		return answer, err
	}
	if company.diskReadCount.Add(1) > maxDiskReadsPerCompany {
		company.diskReadCount.Add(-1)
		return source.Read(reader, query, e.sequence, includesResult)
	}
	e.diskRead = &diskRead{reader: reader, query: query, includesResult: includesResult, company: company}
	return nil, errNeedsDisk
}

// startDiskRead follows errNeedsDisk. The job may run again before this returns.
func (j *frameJob) startDiskRead() {
	s, read, sequence, flow := j.connection.server, j.evaluator.diskRead, j.evaluator.sequence, j.getAdmittedFlow()
	s.Counters.DiskReadCount.Add(1)
	s.config.Driver.StartDiskRead(func() {
		read.answer, read.err = s.node.Read(read.reader, read.query, sequence, read.includesResult)
		read.company.diskReadCount.Add(-1)
		s.scheduler.submitJob(j, flow, nil)
	})
}
